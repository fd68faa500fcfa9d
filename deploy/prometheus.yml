# Scrapes a cluster from `strake init`. List every node, coordinators too: the one that leads reports the verdict.
#   jq -r .admin_token cluster.json > admin_token
#   jq '[{targets: [.nodes[].admin | split("/")[2]]}]' cluster.json > targets.json
rule_files: [alerts.yml]
scrape_configs:
  - job_name: strake
    scrape_interval: 15s
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: admin_token}
    file_sd_configs: [{files: [targets.json]}]
