apiVersion: v1
kind: Namespace
metadata:
  name: tally
  labels:
    pod-security.kubernetes.io/enforce: restricted
---
# Use an encrypted block device with ext4 or XFS, and exclude it from snapshots and backups:
# a copy of key shares would outlive their erasure.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tally-keys
  namespace: tally
spec:
  # Two pods with one identity would sign conflicting votes.
  accessModes: [ReadWriteOncePod]
  resources:
    requests:
      storage: 1Gi
---
# 13 weekly rounds of 800,000 bids, and the 56 GiB that malicious nodes can add.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tally-data
  namespace: tally
spec:
  accessModes: [ReadWriteOncePod]
  resources:
    requests:
      storage: 128Gi
