{{- if not .Values.priorityClass.existing }}
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: {{ include "rangewell.priorityClass" . }}
value: {{ int .Values.priorityClass.value }}
description: A Rangewell node that is evicted loses what it holds.
{{- end }}
