<?xml version="1.0" encoding="UTF-8"?>
<!-- A user's project. check-release.sh sets the client's version. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>chat</artifactId>
  <version>1</version>

  <dependencies>
    <dependency>
      <groupId>flotilla</groupId>
      <artifactId>flotilla-client</artifactId>
      <version>${flotilla.version}</version>
    </dependency>
  </dependencies>
</project>
