# Machine 2 of a firm whose coordinator runs on ../kubernetes. For machine 3, copy this directory and
# change both numbers. docs/containers.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - ../kubernetes
nameSuffix: "-2"
labels:
  - pairs: { app.kubernetes.io/name: tally-2 }
    includeSelectors: true
configMapGenerator:
  - name: tally
    behavior: merge
    files:
      - node.toml
patches:
  - path: machine.yaml
  # The coordinator's manifests have the namespace.
  - patch: |
      $patch: delete
      apiVersion: v1
      kind: Namespace
      metadata: { name: tally }
