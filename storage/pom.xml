<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.decant</groupId>
    <artifactId>decant</artifactId>
    <version>0.2.0</version>
  </parent>

  <artifactId>decant-storage</artifactId>
  <description>A storage node as a process: replicas on RocksDB, and the budget for background work.</description>

  <properties>
    <rocksdb.platform/>
  </properties>

  <dependencies>
    <dependency>
      <!-- For what all processes do alike: JSON, logs and metrics. -->
      <groupId>dev.decant</groupId>
      <artifactId>decant-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <version>11.8.1</version>
      <classifier>${rocksdb.platform}</classifier>
    </dependency>
  </dependencies>

  <profiles>
    <profile>
      <!-- This platform has a jar of its own. The others share one that is five times as large. -->
      <id>linux-x86-64</id>
      <activation>
        <os>
          <name>Linux</name>
          <arch>amd64</arch>
        </os>
      </activation>
      <properties>
        <rocksdb.platform>linux64</rocksdb.platform>
      </properties>
    </profile>
  </profiles>
</project>
