#!/bin/bash
# The lab's first process: a bridge with no way out, and the control plane. It starts in the lab's folder, and mounts that at /mnt.
set -e
while read -r program; do
  touch "bin/${program##*/}"
  mount --bind "$program" "bin/${program##*/}"
done <programs
mount --rbind . /mnt
cd /mnt
export PATH=/mnt/bin:/usr/sbin:/usr/bin HOME=/mnt KUBECONFIG=/mnt/kubeconfig
unset TMPDIR
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add lab address 02:00:00:00:00:01 type bridge
ip addr add 10.177.0.1/24 dev lab
ip link set lab up
ip route add 10.96.0.0/24 dev lab
for n in 1 2 3 4 5 6 7 8 9; do ip route add "10.178.$n.0/24" via "10.177.0.1$n"; done
mkdir -p pki
openssl req -x509 -newkey rsa:2048 -nodes -days 2 -subj /CN=lab -addext subjectAltName=IP:10.177.0.1,IP:10.96.0.1 -keyout pki/api.key -out pki/api.crt
openssl genrsa -out pki/sa.key 2048
token=$(openssl rand -hex 16)
echo "$token,admin,admin,system:masters" >pki/tokens.csv
{
  kubectl config set-cluster lab --server https://10.177.0.1:6443 --certificate-authority pki/api.crt --embed-certs
  kubectl config set-credentials admin --token "$token"
  kubectl config set-context lab --cluster lab --user admin
  kubectl config use-context lab
} >&2
etcd --data-dir etcd --listen-client-urls http://127.0.0.1:2379 --advertise-client-urls http://127.0.0.1:2379 \
  --listen-peer-urls http://127.0.0.1:2380 >log/etcd 2>&1 &
kube-apiserver --etcd-servers http://127.0.0.1:2379 --bind-address 10.177.0.1 --advertise-address 10.177.0.1 \
  --tls-cert-file pki/api.crt --tls-private-key-file pki/api.key --token-auth-file pki/tokens.csv \
  --authorization-mode RBAC --service-cluster-ip-range 10.96.0.0/24 --service-account-issuer lab \
  --service-account-key-file pki/sa.key --service-account-signing-key-file pki/sa.key \
  --kubelet-preferred-address-types InternalIP >log/apiserver 2>&1 &
until kubectl get --raw /readyz >/dev/null 2>&1; do sleep 0.5; done
kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --secure-port 0 --root-ca-file pki/api.crt \
  --service-account-private-key-file pki/sa.key --flex-volume-plugin-dir /mnt/flex >log/controller 2>&1 &
kube-scheduler --kubeconfig kubeconfig --leader-elect=false --secure-port 0 >log/scheduler 2>&1 &
# With this, the API server and the tests' clients reach Services.
kube-proxy --kubeconfig kubeconfig --proxy-mode nftables --hostname-override control --bind-address 10.177.0.1 --conntrack-max-per-core 0 \
  --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0 >log/proxy 2>&1 &
touch ready
while :; do
  wait || :
  sleep 1
done
