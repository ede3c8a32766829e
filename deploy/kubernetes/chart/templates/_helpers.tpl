{{- define "image" -}}
{{ .Values.image | default (printf "localhost/cellmend-%s:%s" .Values.engine .Chart.AppVersion) }}
{{- end }}

{{- define "databaseImage" -}}
{{ .Values.databaseImage | default (include "image" .) }}
{{- end }}

{{- define "fleetFile" -}}
{{ .Values.fleet | default (printf "groups: [{name: main, shards: 2, engine: %s}]\n" .Values.engine) }}
{{- end }}

{{- /* The labels of a component, given as (list $ NAME). */ -}}
{{- define "labels" -}}
app.kubernetes.io/name: cellmend
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "podSecurity" -}}
securityContext: {runAsNonRoot: true, runAsUser: 999, runAsGroup: 999, fsGroup: 999, seccompProfile: {type: RuntimeDefault}}
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
enableServiceLinks: false
{{- end }}

{{- define "containerSecurity" -}}
imagePullPolicy: {{ .Values.imagePullPolicy }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{- /* The fleet's three folders on a node. Each container mounts only those that it needs. */ -}}
{{- define "diskVolumes" -}}
{{- range list "control" "host" "programs" }}
- name: {{ . }}
  hostPath: {path: {{ printf "%s/%s/%s/%s" $.Values.nodes.dataDir $.Release.Namespace $.Release.Name . | quote }}, type: DirectoryOrCreate}
{{- end }}
{{- end }}

{{- define "diskMounts" -}}
{{- range list "control" "host" "programs" }}
- {name: {{ . }}, mountPath: /var/lib/cellmend/{{ . }}}
{{- end }}
{{- end }}

{{- /* The long-lived pod of a node, with the word REVISION in place of the digest of this text. */ -}}
{{- define "unrevisedNodePod" -}}
# Replicas are processes of this pod, so it has no liveness probe, and needs nothing from the API or from the cluster's DNS.
hostNetwork: true
automountServiceAccountToken: false
terminationGracePeriodSeconds: 150
priorityClassName: {{ .Values.nodes.priorityClassName | quote }}
{{ include "podSecurity" . }}
volumes:
{{- include "diskVolumes" . }}
# A reboot must wipe the witnesses. An ordinary emptyDir is on the disk, and would come back with an older copy of that.
- {name: witnesses, emptyDir: {medium: Memory}}
- {name: shm, emptyDir: {medium: Memory}}
- {name: tmp, emptyDir: {}}
{{- with .Values.nodes.volumes }}
{{ toYaml . }}
{{- end }}
{{- if .Values.nodes.makeFolders }}
initContainers:
- name: folders
  image: {{ include "databaseImage" . | quote }}
  imagePullPolicy: {{ .Values.imagePullPolicy }}
  command: [cellmend-kube, own, /var/lib/cellmend/control, /var/lib/cellmend/host, /var/lib/cellmend/programs]
  securityContext: {runAsNonRoot: false, runAsUser: 0, allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL], add: [CHOWN]}}
  volumeMounts:
  {{- include "diskMounts" . | indent 2 }}
{{- end }}
containers:
{{- range $role, $port := dict "host" 7405 "control" 7404 }}
- name: {{ $role }}
  image: {{ include "databaseImage" $ | quote }}
  {{- include "containerSecurity" $ | nindent 2 }}
  command: [tini, --, cellmend-kube, supervise, {{ $role }}, --address, $(ADDRESS), --revision, "REVISION", --witness-dir, /run/witnesses]
  env:
  - {name: ADDRESS, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
  # The default seccomp profile allows no user namespaces, and a server that Landlock confines needs a guard's process to itself.
  - {name: CELLMEND_GUARDS_PER_NODE, value: "1"}
  readinessProbe: {httpGet: {port: {{ $port }}, path: /ready}, periodSeconds: 2}
  resources: {{ get $.Values.nodes.resources $role | default dict | toJson }}
  volumeMounts:
  - {name: {{ $role }}, mountPath: /var/lib/cellmend/{{ $role }}}
  - {name: programs, mountPath: /var/lib/cellmend/programs, readOnly: true}
  {{- if eq $role "host" }}
  - {name: witnesses, mountPath: /run/witnesses}
  - {name: shm, mountPath: /dev/shm}
  - {name: tmp, mountPath: /tmp}
  {{- with $.Values.nodes.volumeMounts }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
  {{- end }}
{{- end }}
{{- end }}

{{- define "revision" -}}
{{ include "unrevisedNodePod" . | fromYaml | toJson | sha256sum | trunc 16 }}
{{- end }}

{{- define "nodePod" -}}
{{ include "unrevisedNodePod" . | replace "REVISION" (include "revision" .) }}
{{- end }}

{{- /* MySQL's gateway has a port for each shard. */ -}}
{{- define "shardCount" -}}
{{- $count := 0 }}
{{- range (include "fleetFile" . | fromYaml).groups }}{{ $count = add $count .shards }}{{ end }}
{{- $count }}
{{- end }}
