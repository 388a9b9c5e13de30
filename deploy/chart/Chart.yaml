apiVersion: v2
name: quorate
description: One region of a Quorate cluster. docs/kubernetes.md says how to install it.
version: 0.1.0
kubeVersion: ">=1.29.0-0"
