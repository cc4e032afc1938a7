# One region. docs/deployment.md lists the Secrets and node labels that it needs.
# Checked by applying it to a Kubernetes 1.34 API server without nodes. No pod was run.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: liverelay
resources: [store.yaml, relay.yaml, gateway.yaml] # For RTMPS, add ingest.yaml. For recordings and HLS, add egress.yaml.
configMapGenerator:
  - name: liverelay
    files: [liverelay.yaml]
images:
  - name: liverelay
    newName: registry.example.com/liverelay
    newTag: VERSION
  - name: liverelay-ingest
    newName: registry.example.com/liverelay-ingest
    newTag: VERSION
patches: # For WHIP at ingest, add the path ingest-whip.yaml.
  - path: pod-patch.yaml
    target: {group: apps, name: "store|relay|gateway|egress"}
  - target: {kind: StatefulSet, name: egress} # The image with ffmpeg.
    patch: '[{"op": "replace", "path": "/spec/template/spec/containers/0/image", "value": "liverelay-ingest"}]'
