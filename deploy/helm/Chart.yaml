apiVersion: v2
name: efface
description: A replicated search engine that can erase a person, and prove it.
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.27.0-0"
