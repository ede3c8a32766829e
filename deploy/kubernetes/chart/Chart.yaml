apiVersion: v2
name: cellmend
description: Sharded PostgreSQL or MySQL that repairs itself and fails over without the Kubernetes API
version: 0.5.0
appVersion: "0.5"
kubeVersion: ">=1.30.0-0"
