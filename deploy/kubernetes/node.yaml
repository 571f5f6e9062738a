# Unlike a Deployment, a StatefulSet starts no replacement while the old pod may still run.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tally
spec:
  replicas: 1
  serviceName: tally-admin
  # With OrderedReady, a node that is not ready would block the update that repairs it.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app.kubernetes.io/name: tally
  template:
    metadata:
      labels:
        app.kubernetes.io/name: tally
    spec:
      automountServiceAccountToken: false
      # Kubernetes would define variables with the prefix TALLY_, which the command also uses.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      containers:
        - name: node
          image: tally
          ports:
            - { name: peer, containerPort: 7400 }
            - { name: admin, containerPort: 7401 }
            - { name: api, containerPort: 7443 }
          # There is no CPU limit, since throttling would delay heartbeats and receipts at the close.
          # A memory request that equals its limit also keeps key shares out of swap.
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          startupProbe:
            httpGet: { path: /health, port: admin }
            periodSeconds: 2
            timeoutSeconds: 6
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /health, port: admin }
            timeoutSeconds: 6
            failureThreshold: 12
          # It shows in `kubectl rollout status`, and gates no traffic: see network.yaml.
          readinessProbe:
            httpGet: { path: /ready, port: admin }
            timeoutSeconds: 6
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - { name: configuration, mountPath: /etc/tally, readOnly: true }
            - { name: tls, mountPath: /etc/tally-tls, readOnly: true }
            - { name: keys, mountPath: /var/lib/tally/keys }
            - { name: data, mountPath: /var/lib/tally/data }
      volumes:
        - name: configuration
          configMap: { name: tally }
        - name: tls
          secret: { secretName: tally-tls, defaultMode: 256 } # 0400
        - name: keys
          persistentVolumeClaim: { claimName: tally-keys }
        - name: data
          persistentVolumeClaim: { claimName: tally-data }
