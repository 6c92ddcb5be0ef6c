<configuration>
  <!-- The SDK tells every request at the level DEBUG. -->
  <root level="WARN"/>
</configuration>
