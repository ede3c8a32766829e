apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-node
spec:
  selector:
    matchLabels: {{ include "labels" (list . "node") | nindent 6 }}
  # The courier deletes each pod once its node is drained.
  updateStrategy: {type: OnDelete}
  template:
    metadata:
      labels:
        {{- include "labels" (list . "node") | nindent 8 }}
        cellmend/held: "true"
      annotations:
        cellmend/revision: {{ include "revision" . | quote }}
        {{- if not .Values.nodes.staticPodDir }}
        kubectl.kubernetes.io/default-container: host
        {{- end }}
    spec:
      nodeSelector: {{ toJson .Values.nodes.selector }}
      tolerations: {{ toJson .Values.nodes.tolerations }}
      {{- if not .Values.nodes.staticPodDir }}
      {{- include "nodePod" . | nindent 6 }}
      {{- else }}
      {{- if .Values.imagePullSecrets }}{{ fail "a static pod can't use imagePullSecrets: give the nodes the credentials" }}{{ end }}
      {{- $labels := include "labels" (list . "static-node") | fromYaml }}
      {{- $pod := dict "apiVersion" "v1" "kind" "Pod" "spec" (include "nodePod" . | fromYaml) }}
      {{- $_ := set $pod "metadata" (dict "name" (printf "%s-static" .Release.Name) "namespace" .Release.Namespace "labels" $labels) }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      # Only root may write to the kubelet's folder.
      securityContext: {runAsUser: 0, seccompProfile: {type: RuntimeDefault}}
      volumes:
      - {name: manifests, hostPath: {path: {{ .Values.nodes.staticPodDir | quote }}, type: Directory}}
      containers:
      - name: installer
        image: {{ include "databaseImage" . | quote }}
        {{- include "containerSecurity" . | nindent 8 }}
        command: [cellmend-kube, install, /manifests/cellmend-{{ .Release.Namespace }}-{{ .Release.Name }}.yaml]
        env:
        - {name: MANIFEST, value: {{ toJson $pod | quote }}}
        volumeMounts:
        - {name: manifests, mountPath: /manifests}
      {{- end }}
---
# This budget never allows an eviction. The courier takes a node's pods out of it while the fleet can do without that node.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  minAvailable: 1000000
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ .Release.Name | quote }}
      cellmend/held: "true"
