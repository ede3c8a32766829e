# Running on Kubernetes
