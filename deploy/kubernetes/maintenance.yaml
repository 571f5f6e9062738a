# A shell on the node's volumes, for the time that the node does not run. It is not part of the
# kustomization: set the image here, create the pod, and delete it before the node starts.
apiVersion: v1
kind: Pod
metadata:
  name: tally-maintenance
  namespace: tally
spec:
  automountServiceAccountToken: false
  enableServiceLinks: false
  terminationGracePeriodSeconds: 1
  securityContext:
    runAsNonRoot: true
    runAsUser: 65532
    runAsGroup: 65532
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile:
      type: RuntimeDefault
  containers:
    - name: shell
      image: registry.example/tally:set-this
      command: [sleep, "86400"]
      workingDir: /tmp
      securityContext:
        allowPrivilegeEscalation: false
        capabilities:
          drop: [ALL]
      volumeMounts:
        - { name: keys, mountPath: /var/lib/tally/keys }
        - { name: data, mountPath: /var/lib/tally/data }
  volumes:
    - name: keys
      persistentVolumeClaim: { claimName: tally-keys }
    - name: data
      persistentVolumeClaim: { claimName: tally-data }
