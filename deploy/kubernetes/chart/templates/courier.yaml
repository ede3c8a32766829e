{{- $name := printf "%s-courier" .Release.Name }}
{{- $clusterWide := printf "cellmend-%s-%s" .Release.Namespace .Release.Name }}
{{- /* This certificate serves only the webhook. The fleet's own keys never pass through Helm, which would keep them in its history. */ -}}
{{- $tls := (lookup "v1" "Secret" .Release.Namespace $name).data }}
{{- if not $tls }}
{{- $host := printf "%s.%s.svc" $name .Release.Namespace }}
{{- $made := genSelfSignedCert "courier" nil (list $host) 36500 }}
{{- $tls = dict "tls.crt" (b64enc $made.Cert) "tls.key" (b64enc $made.Key) }}
{{- end }}
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  name: {{ $name }}
data: {{ toJson $tls }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  settings.yaml: |
    {{- include "settings" . | nindent 4 }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
- {apiGroups: [""], resources: [pods], verbs: [get, list, watch, create, patch, delete]}
- {apiGroups: [""], resources: [secrets], verbs: [create, update, delete]}
- {apiGroups: [""], resources: [secrets], resourceNames: [{{ .Release.Name }}-fleet], verbs: [get]}
- {apiGroups: [""], resources: [configmaps, services], resourceNames: [{{ .Release.Name | quote }}], verbs: [get]}
- {apiGroups: [apps], resources: [daemonsets], resourceNames: [{{ .Release.Name }}-node], verbs: [get]}
- {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [create]}
- {apiGroups: [coordination.k8s.io], resources: [leases], resourceNames: [{{ $name }}], verbs: [get, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
- {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace | quote }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $clusterWide }}
rules:
- {apiGroups: [""], resources: [nodes], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $clusterWide }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $clusterWide }}}
subjects:
- {kind: ServiceAccount, name: {{ $name }}, namespace: {{ .Release.Namespace | quote }}}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  replicas: 1
  strategy: {type: Recreate}
  # The courier is ready once an upgrade has reached every node, which may take hours.
  progressDeadlineSeconds: 86400
  selector:
    matchLabels: {{ include "labels" (list . "courier") | nindent 6 }}
  template:
    metadata:
      labels: {{ include "labels" (list . "courier") | nindent 8 }}
      annotations:
        cellmend/settings: {{ include "settings" . | sha256sum | quote }}
    spec:
      {{- include "podSecurity" . | nindent 6 }}
      serviceAccountName: {{ $name }}
      nodeSelector: {{ toJson .Values.courier.nodeSelector }}
      tolerations:
      - {key: node.kubernetes.io/unreachable, operator: Exists, effect: NoExecute, tolerationSeconds: 20}
      - {key: node.kubernetes.io/not-ready, operator: Exists, effect: NoExecute, tolerationSeconds: 20}
      {{- with .Values.courier.tolerations }}
      {{- toYaml . | nindent 6 }}
      {{- end }}
      volumes:
      - {name: settings, configMap: {name: {{ .Release.Name | quote }}}}
      - {name: webhook, secret: {secretName: {{ $name }}, defaultMode: 0440}}
      - {name: home, emptyDir: {medium: Memory}}
      containers:
      - name: courier
        image: {{ include "image" . | quote }}
        {{- include "containerSecurity" . | nindent 8 }}
        command: [cellmend-kube, courier, /etc/courier/settings.yaml, /etc/webhook]
        env:
        - {name: HOME, value: /home/cellmend}
        - {name: CELLMEND_CONFIG, value: /home/cellmend/fleet/cellmend.yaml}
        - {name: PGSERVICE, value: cellmend}
        readinessProbe: {httpGet: {scheme: HTTPS, port: 8443, path: /ready}, periodSeconds: 2}
        resources: {{ toJson .Values.courier.resources }}
        volumeMounts:
        - {name: settings, mountPath: /etc/courier}
        - {name: webhook, mountPath: /etc/webhook}
        - {name: home, mountPath: /home/cellmend}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  publishNotReadyAddresses: true
  selector: {{ include "labels" (list . "courier") | nindent 4 }}
  ports:
  - {name: webhook, port: 443, targetPort: 8443}
---
# The webhook only tells the courier of an eviction. It refuses nothing, and nothing waits for it if it is down.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingWebhookConfiguration
metadata:
  name: {{ $clusterWide }}
webhooks:
- name: evictions.courier.cellmend.invalid
  admissionReviewVersions: [v1]
  sideEffects: NoneOnDryRun
  failurePolicy: Ignore
  timeoutSeconds: 2
  namespaceSelector:
    matchLabels: {kubernetes.io/metadata.name: {{ .Release.Namespace | quote }}}
  rules:
  - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods/eviction]}
  clientConfig:
    service: {name: {{ $name }}, namespace: {{ .Release.Namespace | quote }}, path: /evictions}
    caBundle: {{ get $tls "tls.crt" }}
