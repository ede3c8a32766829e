# docs/kubernetes.md explains these values.

# postgres or mysql. It can't be changed later.
engine: postgres

# The image that `make image` built. The default is localhost/cellmend-ENGINE:VERSION. Give each build a tag of its own.
image: ""
# The image whose database server the nodes run. If it stays as `image` changes, no node's pod is replaced. The default is `image`.
databaseImage: ""
imagePullPolicy: IfNotPresent
imagePullSecrets: []

# The text of the fleet file, as with `--set-file fleet=shards.yaml`. The default is a group `main` of two shards.
fleet: ""

nodes:
  # Every node that has these labels becomes a host. The label `zoneLabel` names its cell.
  selector: {}
  tolerations: []
  zoneLabel: topology.kubernetes.io/zone
  # The fleet's files go below this folder of each node, which must allow programs to run.
  dataDir: /var/lib/cellmend
  # Set this to false if you have made the fleet's three folders yourself, for the user 999. No container then runs as root.
  makeFolders: true
  # The kubelet's folder of static pods, such as /etc/kubernetes/manifests. With it, a node that reboots needs no API to start its replicas.
  staticPodDir: ""
  priorityClassName: ""
  # Set no limit on the host's memory, since reaching it would end all of the node's replicas together.
  resources:
    host: {requests: {cpu: 500m, memory: 1Gi}}
    control: {requests: {cpu: 200m, memory: 256Mi}}
  # Further volumes for the host, such as an archive or the credentials for backups.
  volumes: []
  volumeMounts: []
  # How long a Node's object must have been gone before its host is retired and its other parts are moved.
  forgetAfter: 1m
  # How long a node that is not cordoned stays drained after the last try to evict its pod.
  returnAfter: 5m

gateway:
  # These are beside the one on each node, and serve the clients that have none of their own.
  replicas: 3
  # How long a gateway that is to stop goes on serving its open connections. Have clients renew theirs sooner than this.
  lingerSeconds: 300
  # Further names for its certificate, beside those of the Services.
  aliases: []
  serviceType: ClusterIP
  # With ClientIP, cancel requests always find their gateway, but a client stays with a dead one until Kubernetes notices.
  sessionAffinity: None
  resources: {requests: {cpu: 100m, memory: 64Mi}}
  # Each node that these allow gets a gateway, so they should allow every node that has clients.
  nodeSelector: {}
  tolerations: []

courier:
  resources: {requests: {cpu: 50m, memory: 128Mi}}
  nodeSelector: {}
  tolerations: []

clusterDomain: cluster.local
