#!/bin/bash
# node.sh N ZONE boots node N, inside the lab.
set -e
# A kubelet that is really root sets the machine's vm.overcommit_memory and kernel.panic.
read -r _ outside _ </proc/self/uid_map
[ "$outside" != 0 ] || { echo "This runs only in the lab's user namespace: use cluster boot." >&2 && exit 1; }
n=$1 zone=$2 dir=/mnt/node$1
unset TMPDIR
if [ $$ != 1 ]; then
  mkdir -p "$dir"/{var/lib/static-pods,var/log,var/tmp,cni}
  ln -sfn /run "$dir/var/run"
  unshare --net --mount --uts --ipc --pid --fork --kill-child --mount-proc "$0" "$n" "$zone" >> "$dir/boot.log" 2>&1 < /dev/null &
  echo $! > "$dir/pid"
  until [ "$(readlink /proc/$!/ns/net)" != "$(readlink /proc/$$/ns/net)" ]; do sleep 0.05; done
  ip link add "node$n" type veth peer name eth0 address "02:00:00:00:01:0$n" netns $!
  ip link set "node$n" master lab up
  exit
fi
hostname "node$n"
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /dev/shm
mount --bind "$dir/var" /var
mount --make-rshared /
until ip link show eth0 > /dev/null 2>&1; do sleep 0.05; done
ip link set lo up
ip addr add "10.177.0.1$n/24" dev eth0
ip link set eth0 up
ip route add 10.96.0.0/24 dev eth0
for other in 1 2 3 4 5 6 7 8 9; do [ $other = "$n" ] || ip route add "10.178.$other.0/24" via "10.177.0.1$other"; done
cd "$dir"
cat > cni/10-lab.conflist <<X
{"cniVersion": "1.0.0", "name": "lab", "plugins": [{"type": "bridge", "bridge": "cni0", "isDefaultGateway": true,
  "ipam": {"type": "host-local", "subnet": "10.178.$n.0/24", "dataDir": "/run/cni-ipam"}}]}
X
cat > containerd.toml <<X
version = 2
disabled_plugins = ["io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs"]
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "lab.invalid/pause:1"
  disable_cgroup = true
  disable_apparmor = true
  restrict_oom_score_adj = true
  [plugins."io.containerd.grpc.v1.cri".cni]
    bin_dir = "/mnt/cni"
    conf_dir = "$dir/cni"
X
cat > kubelet.yaml <<X
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
address: 10.177.0.1$n
containerRuntimeEndpoint: unix:///run/containerd/containerd.sock
# With no cgroups, a kubelet now and then takes a pod for resized, and panics.
featureGates: {KubeletInUserNamespace: true, InPlacePodVerticalScaling: false}
cgroupsPerQOS: false
enforceNodeAllocatable: []
failSwapOn: false
makeIPTablesUtilChains: false
localStorageCapacityIsolation: false
imageGCHighThresholdPercent: 100
evictionHard: {nodefs.available: 1Gi}
resolvConf: ""
staticPodPath: /var/lib/static-pods
fileCheckFrequency: 2s
volumePluginDir: /var/lib/flex
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
X
containerd --config containerd.toml >> containerd.log 2>&1 &
until ctr version > /dev/null 2>&1; do sleep 0.2; done
if [ ! -e imported ]; then
  for image in /mnt/images/*.tar; do ctr -n k8s.io images import "$image"; done
  touch imported
fi
kubelet --config kubelet.yaml --kubeconfig /mnt/kubeconfig --node-ip "10.177.0.1$n" \
  --node-labels "topology.kubernetes.io/zone=$zone" >> kubelet.log 2>&1 &
kube-proxy --kubeconfig /mnt/kubeconfig --proxy-mode nftables --conntrack-max-per-core 0 \
  --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0 >> proxy.log 2>&1 &
while :; do wait || :; sleep 1; done
