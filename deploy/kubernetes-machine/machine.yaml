# What a further machine's pod has beyond the coordinator's.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tally
spec:
  template:
    spec:
      # Its log has the public key for the coordinator's node.toml.
      initContainers:
        - name: key
          image: registry.example/tally:set-this
          command: [tally, node, create-machine-key, --config, /etc/tally/node.toml]
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - { name: configuration, mountPath: /etc/tally, readOnly: true }
            - { name: keys, mountPath: /var/lib/tally/keys }
      containers:
        - name: node
          resources:
            requests: { cpu: "8", memory: 16Gi }
            limits: { memory: 16Gi }
      # Machines that share a host would share its link.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchExpressions:
                  - { key: app.kubernetes.io/name, operator: Exists }
