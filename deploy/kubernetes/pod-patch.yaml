# The pod settings that all roles share. The kind and name here are ignored.
apiVersion: apps/v1
kind: Deployment
metadata: {name: all}
spec:
  template:
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 45 # Must exceed relay.drain_timeout.
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: liverelay
          image: liverelay
          env:
            - {name: LIVERELAY_CONFIG, value: /etc/liverelay/config/liverelay.yaml}
            - {name: LIVERELAY_NODE_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: LIVERELAY_ADMIN_LISTEN, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # Kubernetes 1.35 copies this label from the node. With an earlier version it is empty.
            - {name: LIVERELAY_NODE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 2}
          livenessProbe: {httpGet: {path: /healthz, port: admin}, failureThreshold: 6}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/liverelay/config}
            - {name: keys, mountPath: /etc/liverelay/keys}
      volumes:
        - {name: config, configMap: {name: liverelay}}
        - {name: keys, secret: {secretName: liverelay-keys}}
