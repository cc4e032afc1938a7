apiVersion: v1
kind: Service
metadata: {name: gateway}
spec:
  type: LoadBalancer
  selector: {app: liverelay-gateway}
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: gateway}
spec:
  serviceName: gateway
  replicas: 3 # One in each zone.
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: liverelay-gateway}}
  template:
    metadata: {labels: {app: liverelay-gateway}}
    spec:
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: liverelay-gateway}}}
      containers:
        - name: liverelay
          args: [gateway]
          ports:
            - {name: admin, containerPort: 7822}
            - {name: https, containerPort: 8443}
          lifecycle: {preStop: {sleep: {seconds: 5}}} # Lets the load balancer remove the pod before SIGTERM.
          resources: {requests: {cpu: 500m, memory: 256Mi}}
          volumeMounts:
            - {name: tls, mountPath: /etc/liverelay/tls}
            - {name: state, mountPath: /var/lib/liverelay}
      volumes:
        - {name: tls, secret: {secretName: liverelay-tls}}
  # The copy of the revocations, from which new relay pods start while the stores are down.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
