# Adds WHIP to ingest.yaml. Media goes to each pod's node directly, so a node runs at most one ingest pod.
apiVersion: v1
kind: Service
metadata: {name: ingest}
spec:
  sessionAffinity: ClientIP # A session's requests must reach its pod.
  ports: [{name: whips, port: 8443, targetPort: whips}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: ingest}
spec:
  template:
    spec:
      containers:
        - name: liverelay
          env:
            # Sellers must be able to reach this IPv4 address, as viewers reach a relay's.
            - {name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
            - {name: MEDIA_ADVERTISE, value: "$(NODE_IP):8189"}
            - {name: WHIPS, value: ":8443"}
          ports:
            - {name: whips, containerPort: 8443}
            - {name: media, containerPort: 8189, hostPort: 8189, protocol: UDP}
            - {name: media-tcp, containerPort: 8189, hostPort: 8189, protocol: TCP}
