apiVersion: v1
kind: Service
metadata: {name: relay}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: liverelay-relay}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: relay}
spec:
  minReadySeconds: 10
  selector: {matchLabels: {app: liverelay-relay}}
  template:
    metadata: {labels: {app: liverelay-relay}}
    spec:
      nodeSelector: {liverelay/relay: "true"}
      # Viewers address each relay directly, so no Service can be in the media path.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      containers:
        - name: liverelay
          args: [relay]
          env:
            # Viewers must be able to reach this address. For hosts behind NAT, see docs/deployment.md.
            - {name: LIVERELAY_RELAY_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
          ports:
            - {name: admin, containerPort: 7812}
            - {name: media, containerPort: 7800, protocol: UDP}
          resources: {requests: {cpu: "4", memory: 6Gi}} # No CPU limit: throttling delays every viewer.
          volumeMounts: [{name: state, mountPath: /var/lib/liverelay}]
      volumes: [{name: state, emptyDir: {}}] # The copy of the revocations. It outlasts a container's restart.
