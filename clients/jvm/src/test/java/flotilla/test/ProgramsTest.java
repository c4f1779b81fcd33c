package flotilla.test;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Whole programs: the README's, and how the client lives in a process. */
class ProgramsTest extends WithCluster {
  private static final String JAVA = Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final String CLASSES = System.getProperty("java.class.path");

  private String save(String name, String text) throws Exception {
    return Files.writeString(folder.resolve(name), text).toString();
  }

  private static String example(String language) throws Exception {
    return example(language, 1);
  }

  private static String example(String language, int number) throws Exception {
    return Files.readString(Path.of("README.md")).split("```" + language + "\n", -1)[number].split("```", -1)[0];
  }

  @Test
  void theReadmesJavaRuns() throws Exception {
    assertEquals("Ahoy, all", cluster.run(JAVA, "-cp", CLASSES, save("Lobby.java", example("java"))));
    assertEquals("Ahoy", cluster.run(JAVA, "-cp", CLASSES, save("Worker.java", example("java", 2))));
  }

  @Test
  void theReadmesKotlinRuns() throws Exception {
    String compiled = folder.resolve("kotlin").toString();
    cluster.run(JAVA, "-XX:TieredStopAtLevel=1", "-cp", CLASSES, "org.jetbrains.kotlin.cli.jvm.K2JVMCompiler", "-Werror", "-no-stdlib", "-no-reflect",
        "-cp", CLASSES, "-d", compiled, save("Club.kt", example("kotlin")));
    assertEquals("Ann is member number 1\nAnn is already a member", cluster.run(JAVA, "-cp", compiled + File.pathSeparator + CLASSES, "ClubKt"));
  }

  @Test
  void aProgramEndsWithItsClientOpenAndLeavesNoFileAndOneWithoutTheLibraryIsTold() throws Exception {
    String program = save("Open.java", """
        public class Open {
          public static void main(String[] arguments) {
            var put = flotilla.Client.connect(System.getenv("FLOTILLA_ADDR")).thenCompose(client -> client.put("open", "k", ""));
            System.out.println(put.handle((version, failure) -> failure == null ? "written" : failure.getCause().getMessage()).join());
          }
        }
        """);
    Path temporary = Files.createDirectory(folder.resolve("tmp"));
    assertEquals("written", cluster.run(JAVA, "-Djava.io.tmpdir=" + temporary, "-cp", CLASSES, program));
    Files.delete(temporary);
    assertTrue(cluster.run(JAVA, "-Dflotilla.library=" + temporary, "-cp", CLASSES, program).startsWith("cannot load the native library"));
  }
}
