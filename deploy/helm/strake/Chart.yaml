apiVersion: v2
name: strake
description: A self-hosted blob, table and queue store that speaks the Azure Storage REST API
type: application
version: 0.10.0
appVersion: 0.10.0
kubeVersion: ">=1.30.0-0"
