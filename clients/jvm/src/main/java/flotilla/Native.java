package flotilla;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The functions of {@code clients/bindings/jvm}. Call {@link #load} first. */
final class Native {
  private static boolean isLoaded;

  private Native() {}

  static synchronized void load() {
    if (isLoaded) {
      return;
    }
    try {
      String named = System.getProperty("flotilla.library");
      if (named == null) {
        loadFromJar();
      } else {
        System.load(Path.of(named).toAbsolutePath().toString());
      }
      isLoaded = true;
    } catch (IOException | UnsatisfiedLinkError cause) {
      throw new FlotillaException(Reason.INTERNAL, "cannot load the native library, whose README says what to do: " + cause.getMessage(), cause);
    }
  }

  /** The folder is private to this user, and a library stays loaded once its file is gone. */
  private static void loadFromJar() throws IOException {
    String platform = (System.getProperty("os.name") + "-" + System.getProperty("os.arch")).toLowerCase(Locale.ROOT).replace(" ", "");
    try (InputStream library = Native.class.getResourceAsStream("native/" + platform)) {
      if (library == null) {
        throw new IOException("this jar has none for " + platform);
      }
      Path folder = Files.createTempDirectory("flotilla");
      Path file = folder.resolve(System.mapLibraryName("flotilla"));
      try {
        Files.copy(library, file);
        System.load(file.toAbsolutePath().toString());
      } finally {
        Files.deleteIfExists(file);
        Files.delete(folder);
      }
    }
  }

  static native long open();

  /** Returns false if the client is closed, and the job was not begun. */
  static native boolean submit(long client, int id, byte[] job);

  /** Waits for outcomes. Returns null once the client is closed, and every job has ended. */
  static native byte @Nullable [] take(long client);

  static native void abort(long client, int id);

  static native void release(long client, int source);

  static native void close(long client);

  static native byte[] newRequestId();
}
