{{- define "gatewayPorts" -}}
{{- $postgres := eq .Values.engine "postgres" }}
{{- $first := ternary 5432 3306 $postgres }}
{{- $ports := ternary 1 (include "shardCount" . | int) $postgres }}
{{- range until $ports }}
- {name: {{ ternary "postgres" (printf "s%04d" (add1 .)) $postgres }}, port: {{ add $first . }}}
{{- end }}
{{- end }}

{{- define "gatewayPod" -}}
{{- $postgres := eq .Values.engine "postgres" }}
{{- $first := ternary 5432 3306 $postgres }}
{{- $ports := ternary 1 (include "shardCount" . | int) $postgres }}
{{ include "podSecurity" . }}
automountServiceAccountToken: false
nodeSelector: {{ toJson .Values.gateway.nodeSelector }}
tolerations: {{ toJson .Values.gateway.tolerations }}
terminationGracePeriodSeconds: {{ add .Values.gateway.lingerSeconds 30 }}
volumes:
- {name: bundle, secret: {secretName: {{ .Release.Name }}-gateway, defaultMode: 0440}}
- {name: learned, emptyDir: {medium: Memory}}
containers:
- name: gateway
  image: {{ include "image" . | quote }}
  {{- include "containerSecurity" . | nindent 2 }}
  {{- if $postgres }}
  command: [cellmend-postgres, gateway, --name, gateway, --listen, ":5432", --http, ":7406"]
  readinessProbe: {httpGet: {port: 7406, path: /healthz}, periodSeconds: 2}
  {{- else }}
  command:
  - cellmend-mysql
  - gateway
  # A name that outlasts the pod, so that `cellmend status` does not count each one that has gone as down.
  - --name=gateway
  {{- range until $ports }}
  - {{ printf "s%04d=:%d" (add1 .) (add $first .) }}
  {{- end }}
  readinessProbe: {tcpSocket: {port: {{ $first }}}, periodSeconds: 2}
  {{- end }}
  env:
  - {name: CELLMEND_CONFIG, value: /etc/cellmend/cellmend.yaml}
  lifecycle:
    preStop:
      exec:
        command: [cellmend-kube, linger, --for, {{ printf "%ds" (int .Values.gateway.lingerSeconds) }}, --first-port, {{ quote $first }}, --last-port, {{ add $first $ports -1 | quote }}]
  resources: {{ toJson .Values.gateway.resources }}
  volumeMounts:
  # The Secret has no folders. A new configuration comes by publication, and new certificates through the second mount.
  - {name: bundle, mountPath: /etc/cellmend/cellmend.yaml, subPath: cellmend.yaml}
  - {name: bundle, mountPath: /etc/cellmend/certs}
  - {name: learned, mountPath: /etc/cellmend/certs/{{ ternary "gateway" "client" $postgres }}.d}
{{- end }}
