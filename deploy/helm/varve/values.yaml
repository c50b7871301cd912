# An image of your own, with varve, sh and curl on its PATH. It is required.
image: ""
imagePullSecrets: []
serviceAccountName: default

# The location and the endpoint are required.
store:
  location: ""  # s3://BUCKET/PREFIX
  endpoint: ""
  region: us-east-1

# A Secret with the keys secret, password, store-keys and metrics-token.
secretName: varve
# A Secret of the type kubernetes.io/tls, for clients. Without one, coordinators sign their own certificates.
tlsSecretName: ""

# Each role has its further flags, and a disk that holds nothing which cannot be rebuilt.
meta:
  count: 3  # Changing this later needs a take-over.
  flags: []
  disk: 1Gi
  resources:
    requests: {cpu: 1, memory: 2Gi}
coordinator:
  count: 2
  flags: []
  disk: 20Gi
  resources:
    requests: {cpu: 2, memory: 8Gi}
    limits: {memory: 8Gi}
worker:
  count: 2
  flags: []
  disk: 100Gi
  resources:
    requests: {cpu: 4, memory: 16Gi}
    limits: {memory: 16Gi}

# The type of the Service to which clients connect.
serviceType: ClusterIP
