# Needs the Secrets liverelay-egress-tls and liverelay-s3. Checked with kustomize, and not applied to a cluster.
apiVersion: v1
kind: Service
metadata: {name: egress}
spec:
  type: LoadBalancer
  selector: {app: liverelay-egress}
  ports: [{name: https, port: 443, targetPort: https}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: egress}
spec:
  maxUnavailable: 1 # Each show has two recorders.
  selector: {matchLabels: {app: liverelay-egress}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: egress}
spec:
  serviceName: egress
  replicas: 2
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: liverelay-egress}}
  template:
    metadata: {labels: {app: liverelay-egress}}
    spec:
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: topology.kubernetes.io/zone, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {app: liverelay-egress}}}
      containers:
        - name: liverelay
          args: [egress]
          ports:
            - {name: admin, containerPort: 7852}
            - {name: https, containerPort: 8444}
          lifecycle: {preStop: {sleep: {seconds: 5}}} # Lets the load balancer remove the pod before SIGTERM.
          resources: {requests: {cpu: "2", memory: 3Gi}}
          volumeMounts:
            - {name: tls, mountPath: /etc/liverelay/tls}
            - {name: s3, mountPath: /etc/liverelay/s3}
            - {name: state, mountPath: /var/lib/liverelay}
      volumes:
        - {name: tls, secret: {secretName: liverelay-egress-tls}}
        - {name: s3, secret: {secretName: liverelay-s3}}
  # The queue of egress.max_queue_mib, and the clips that are cached or being built.
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 30Gi}}
