package flotilla;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/** A client's settings, which it takes a copy of. */
public final class Options {
  private long timeoutMs = 10_000;
  private @Nullable Path tlsCa;
  private @Nullable Path tlsCert;
  private @Nullable Path tlsKey;
  private @Nullable String token;
  Executor executor = ForkJoinPool.commonPool();

  /** Those for a cluster that is not secured. */
  public Options() {}

  /** How long each call is retried for, and connecting too. The default is 10 s. */
  public Options timeout(Duration timeout) {
    if (timeout.isZero()) {
      throw new IllegalArgumentException("the timeout must be above 0");
    }
    timeoutMs = Job.millis("timeout", timeout);
    return this;
  }

  /** The file of the cluster's authority. It turns TLS on. */
  public Options tlsCa(Path file) {
    tlsCa = file;
    return this;
  }

  /** The files of a client certificate and its key, which name the user. */
  public Options certificate(Path certificate, Path key) {
    tlsCert = certificate;
    tlsKey = key;
    return this;
  }

  /** Names the user, in place of a certificate. */
  public Options token(String token) {
    this.token = token;
    return this;
  }

  /** Where futures are completed and subscribers are called. The default is the common pool. */
  public Options executor(Executor executor) {
    this.executor = executor;
    return this;
  }

  Job appendTo(Job job) {
    return job.number(timeoutMs).text(tlsCa).text(tlsCert).text(tlsKey).text(token);
  }
}
