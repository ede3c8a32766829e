{{- define "settings" -}}
{{- $aliases := list -}}
{{- range list .Release.Name (printf "%s-local" .Release.Name) -}}
{{- $service := printf "%s.%s" . $.Release.Namespace -}}
{{- $aliases = concat $aliases (list . $service (printf "%s.svc" $service) (printf "%s.svc.%s" $service $.Values.clusterDomain)) -}}
{{- end -}}
name: {{ .Release.Name | quote }}
namespace: {{ .Release.Namespace | quote }}
engine: {{ .Values.engine }}
aliases: {{ concat $aliases .Values.gateway.aliases | toJson }}
image: {{ include "image" . | quote }}
revision: {{ include "revision" . | quote }}
nodeSelector: {{ toJson .Values.nodes.selector }}
zoneLabel: {{ .Values.nodes.zoneLabel | quote }}
forgetAfter: {{ .Values.nodes.forgetAfter }}
returnAfter: {{ .Values.nodes.returnAfter }}
fleetFile: {{ include "fleetFile" . | toJson }}
# `kubectl drain` passes over the pods of a DaemonSet, so each node has this small one too. The courier adds the volume `secret`.
anchor:
  metadata:
    labels:
      {{- include "labels" (list . "anchor") | nindent 6 }}
      cellmend/held: "true"
    annotations:
      cellmend/image: {{ include "image" . | quote }}
  spec:
    {{- include "podSecurity" . | nindent 4 }}
    automountServiceAccountToken: false
    priorityClassName: {{ .Values.nodes.priorityClassName | quote }}
    tolerations: [{operator: Exists}]
    volumes:
    {{- include "diskVolumes" . | indent 4 }}
    containers:
    - name: anchor
      image: {{ include "image" . | quote }}
      {{- include "containerSecurity" . | nindent 6 }}
      command: [cellmend-kube, anchor, /etc/delivery, $(IMAGE)]
      env:
      - {name: IMAGE, valueFrom: {fieldRef: {fieldPath: "metadata.annotations['cellmend/image']"}}}
      resources: {requests: {cpu: 10m, memory: 32Mi}}
      volumeMounts:
      - {name: secret, mountPath: /etc/delivery}
      {{- include "diskMounts" . | indent 6 }}
{{- end }}
