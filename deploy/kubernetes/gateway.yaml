apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  type: LoadBalancer
  selector: {app: liverelay-gateway}
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: gateway}
spec:
  replicas: 2
  selector: {matchLabels: {app: liverelay-gateway}}
  template:
    metadata: {labels: {app: liverelay-gateway}}
    spec:
      containers:
        - name: liverelay
          args: [gateway]
          ports:
            - {name: admin, containerPort: 7822}
            - {name: https, containerPort: 8443}
          lifecycle: {preStop: {sleep: {seconds: 5}}} # Lets the load balancer remove the pod before SIGTERM.
          resources: {requests: {cpu: 500m, memory: 256Mi}}
          volumeMounts: [{name: tls, mountPath: /etc/liverelay/tls}]
      volumes: [{name: tls, secret: {secretName: liverelay-tls}}]
