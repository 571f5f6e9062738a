# The address that peer_address and api_url name. The load balancer must pass TCP through unchanged.
apiVersion: v1
kind: Service
metadata:
  name: tally
spec:
  type: LoadBalancer
  # The node limits each client address, so it must see the real ones.
  externalTrafficPolicy: Local
  # The node takes bids before it is ready, and needs its peers to become ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: tally
  ports:
    - { name: peer, port: 7400, targetPort: peer }
    - { name: api, port: 7443, targetPort: api }
---
# Prometheus scrapes tally-admin.tally:7401 as job "tally".
apiVersion: v1
kind: Service
metadata:
  name: tally-admin
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: tally
  ports:
    - { name: admin, port: 7401, targetPort: admin }
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: tally
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: tally
  policyTypes: [Ingress]
  ingress:
    - ports:
        - port: peer
        - port: api
    - from:
        - namespaceSelector:
            matchLabels:
              kubernetes.io/metadata.name: monitoring
      ports:
        - port: admin
