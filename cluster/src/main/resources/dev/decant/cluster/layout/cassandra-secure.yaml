
authenticator:
  class_name: dev.decant.node.SecretAuthenticator
  parameters:
    sha256: '${secretSha256}'
client_encryption_options:
  enabled: true
  optional: false
  ssl_context_factory:
    class_name: org.apache.cassandra.security.PEMBasedSslContextFactory
  keystore: '${identity}'
  truststore: '${trusted}'
  accepted_protocols: [TLSv1.3]
server_encryption_options:
  internode_encryption: all
  optional: false
  require_client_auth: true
  ssl_context_factory:
    class_name: org.apache.cassandra.security.PEMBasedSslContextFactory
  keystore: '${identity}'
  truststore: '${trusted}'
  accepted_protocols: [TLSv1.3]
