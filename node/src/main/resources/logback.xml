<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <filter class="dev.decant.node.ports.PortLogLimit"/>
    <encoder>
      <pattern>%date{ISO8601} %-5level [%thread] %logger{0} - %msg%n</pattern>
    </encoder>
  </appender>
  <!-- Refusing a large read is routine: its sender asks for less. -->
  <logger name="org.apache.cassandra.service.reads.thresholds.CoordinatorWarnings" level="ERROR"/>
  <root level="${decant.log:-INFO}">
    <appender-ref ref="out"/>
  </root>
</configuration>
