package flotilla.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import flotilla.Client;
import flotilla.FlotillaException;
import flotilla.Reason;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The tests of one class share a cluster and a client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class WithCluster {
  Path folder;
  Cluster cluster;
  Client client;

  @BeforeAll
  void start(@TempDir Path parent) throws Exception {
    folder = parent;
    cluster = Cluster.start(parent);
    client = cluster.connect();
  }

  @AfterEach
  void resume() throws Exception {
    cluster.resume();
  }

  @AfterAll
  void stop() throws Exception {
    client.close();
    cluster.stop();
  }

  static FlotillaException fails(Reason reason, boolean isInDoubt, Future<?> call) {
    FlotillaException failure = assertInstanceOf(FlotillaException.class, assertThrows(ExecutionException.class, call::get).getCause());
    assertEquals(reason + " " + isInDoubt, failure.getReason() + " " + failure.isOutcomeUnknown(), failure.getMessage());
    return failure;
  }
}
