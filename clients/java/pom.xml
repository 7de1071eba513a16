<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>tally</groupId>
  <artifactId>tally-client</artifactId>
  <version>0.1.0</version>
  <name>Tally client</name>
  <description>Pays, reads balances and follows movements in a Tally cluster, and verifies every answer.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <bouncycastle.artifact>bcprov-jdk18on</bouncycastle.artifact>
    <generated>${project.build.directory}/protobuf</generated>
  </properties>

  <dependencies>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
      <version>3.21.12</version>
    </dependency>
    <dependency>
      <groupId>com.google.code.gson</groupId>
      <artifactId>gson</artifactId>
      <version>2.10</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>${bouncycastle.artifact}</artifactId>
      <version>1.72</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <phase>generate-sources</phase>
            <goals><goal>exec</goal></goals>
            <configuration>
              <executable>protoc</executable>
              <workingDirectory>${generated}</workingDirectory>
              <sourceRoot>${generated}</sourceRoot>
              <arguments>
                <argument>--proto_path=${project.basedir}/../../proto</argument>
                <argument>--java_out=.</argument>
                <argument>tally/v1/common.proto</argument>
                <argument>tally/v1/follow.proto</argument>
                <argument>tally/v1/ledger.proto</argument>
                <argument>tally/v1/ledger_command.proto</argument>
                <argument>tally/v1/log.proto</argument>
                <argument>tally/v1/proof.proto</argument>
                <argument>tally/v1/submit.proto</argument>
              </arguments>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.10.1</version>
        <configuration>
          <showWarnings>true</showWarnings>
          <compilerArgs><arg>-Xlint:all</arg></compilerArgs>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <version>3.3.0</version>
        <configuration>
          <archive><manifestEntries><Automatic-Module-Name>tally.client</Automatic-Module-Name></manifestEntries></archive>
        </configuration>
      </plugin>
      <plugin><artifactId>maven-resources-plugin</artifactId><version>3.3.0</version></plugin>
      <plugin><artifactId>maven-surefire-plugin</artifactId><version>2.22.3</version></plugin>
      <plugin><artifactId>maven-install-plugin</artifactId><version>3.1.0</version></plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Debian's Maven repository has Bouncy Castle under another name. -->
    <profile>
      <id>debian</id>
      <activation><property><name>debian</name></property></activation>
      <properties><bouncycastle.artifact>bcprov</bouncycastle.artifact></properties>
    </profile>
  </profiles>
</project>
