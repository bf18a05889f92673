# The settings that every directory shares.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
namespace: kvgate
images:
  - name: kvgate
    newName: registry.example.com/kvgate
    newTag: v0.5.0
