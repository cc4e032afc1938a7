# Optional RTMPS servers. They mount none of the region's keys, because ffmpeg decodes what sellers send.
apiVersion: v1
kind: Service
metadata: {name: ingest}
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local # Keeps the hosts' addresses, by which silent connections are dropped.
  selector: {app: liverelay-ingest}
  ports: [{name: rtmps, port: 443, targetPort: rtmps}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: ingest}
spec:
  replicas: 2
  strategy: {rollingUpdate: {maxUnavailable: 0}}
  selector: {matchLabels: {app: liverelay-ingest}}
  template:
    metadata: {labels: {app: liverelay-ingest}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 3615 # Must exceed --drain-timeout.
      securityContext:
        runAsNonRoot: true
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: liverelay
          image: liverelay-ingest
          args:
            - ingest
            - --gateway=https://live.example.com
            - --rtmps=:1936
            - --tls-certificate-file=/etc/liverelay/tls/tls.crt
            - --tls-key-file=/etc/liverelay/tls/tls.key
            - --admin=:7842
            - --max-shows=2
            - --drain-timeout=1h
          ports:
            - {name: admin, containerPort: 7842}
            - {name: rtmps, containerPort: 1936}
          readinessProbe: {httpGet: {path: /readyz, port: admin}, periodSeconds: 2, failureThreshold: 1}
          livenessProbe: {httpGet: {path: /metrics, port: admin}, timeoutSeconds: 5, failureThreshold: 6}
          resources: {requests: {cpu: 4, memory: 1Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: [{name: tls, mountPath: /etc/liverelay/tls}]
      volumes: [{name: tls, secret: {secretName: liverelay-ingest-tls}}]
