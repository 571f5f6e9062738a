# A node on one machine, or the coordinator of several. docs/containers.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: tally
resources:
  - volumes.yaml
  - node.yaml
  - network.yaml
images:
  - name: tally
    newName: registry.example/tally
    newTag: set-this
# The name contains a hash of the files, so applying a change restarts the node.
configMapGenerator:
  - name: tally
    files:
      - node.toml
      - committee.toml
