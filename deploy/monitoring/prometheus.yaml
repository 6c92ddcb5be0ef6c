# Scrapes every API server, mover and storage node. Make the token with: decant token create prometheus --role reader
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: decant
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/decant/ca.pem}
    authorization: {credentials_file: /etc/prometheus/decant-token}
    static_configs:
      - targets: [api-1.us-east.example.com:8080, mover-1.us-east.example.com:8280]
        labels: {site: us-east}
  - job_name: decant-storage
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: /etc/decant/ca.pem}
    authorization: {credentials_file: /etc/prometheus/decant-token}
    static_configs:
      - targets: [10.1.0.1:7080]
        labels: {site: us-east}
