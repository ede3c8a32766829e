apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  type: {{ .Values.gateway.serviceType }}
  sessionAffinity: {{ .Values.gateway.sessionAffinity }}
  selector: {{ include "labels" (list . "gateway") | nindent 4 }}
  ports:
  {{- include "gatewayPorts" . | trim | nindent 2 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateway.replicas }}
  # The nodes need a moment to send clients to a new gateway. Until then no old one stops, and `helm --wait` does not return.
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 1}}
  selector:
    matchLabels: {{ include "labels" (list . "gateway") | nindent 6 }}
  template:
    metadata:
      labels: {{ include "labels" (list . "gateway") | nindent 8 }}
    spec:
      {{- include "gatewayPod" . | trim | nindent 6 }}
      topologySpreadConstraints:
      - maxSkew: 1
        topologyKey: {{ .Values.nodes.zoneLabel }}
        whenUnsatisfiable: ScheduleAnyway
        matchLabelKeys: [pod-template-hash]
        labelSelector:
          matchLabels: {{ include "labels" (list . "gateway") | nindent 12 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ include "labels" (list . "gateway") | nindent 6 }}
---
# The Service above names a lost node's gateway until the API drops it. This one gives each client only the gateway of its own node,
# so the two are lost together. No other client may use those gateways, since a drain does not stop them before the node is switched off.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-local
spec:
  internalTrafficPolicy: Local
  selector: {{ include "labels" (list . "local-gateway") | nindent 4 }}
  ports:
  {{- include "gatewayPorts" . | trim | nindent 2 }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-local-gateway
spec:
  # A node's new gateway is ready before its old one begins to linger.
  minReadySeconds: 5
  updateStrategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}}
  selector:
    matchLabels: {{ include "labels" (list . "local-gateway") | nindent 6 }}
  template:
    metadata:
      labels: {{ include "labels" (list . "local-gateway") | nindent 8 }}
    spec:
      {{- include "gatewayPod" . | trim | nindent 6 }}
