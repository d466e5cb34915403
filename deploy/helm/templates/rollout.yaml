{{- /* Kubernetes's own rolling updates stop an etcd member while another is down, stop all unready nodes at once, and
stall at a dead host. So every workload is OnDelete, and this pod replaces theirs. See journal/rollouts.md. */}}
{{- $labels := include "rangewell.labels" (list $ "rollout") }}
{{- $name := print .Release.Name "-rollout" }}
{{- range list "etcd" "meta" }}
  {{- if dig "spec" "updateStrategy" "rollingUpdate" nil (lookup "apps/v1" "StatefulSet" $.Release.Namespace (print $.Release.Name "-" .)) }}
    {{- fail "Helm 4 cannot take an earlier chart's StatefulSets off rolling updates. Run the `kubectl patch` in CHANGELOG.md first." }}
  {{- end }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
{{- $rules := dict
  "Role" (list
    (dict "apiGroups" (list "") "resources" (list "pods") "verbs" (list "list" "delete"))
    (dict "apiGroups" (list "apps") "resources" (list "statefulsets" "daemonsets" "controllerrevisions") "verbs" (list "list")))
  "ClusterRole" (list
    (dict "apiGroups" (list "") "resources" (list "nodes") "verbs" (list "get" "list"))) }}
{{- range $kind, $allowed := $rules }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata:
  name: {{ $name }}.{{ $.Release.Namespace }}
  labels: {{ $labels }}
rules: {{ toJson $allowed }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata:
  name: {{ $name }}.{{ $.Release.Namespace }}
  labels: {{ $labels }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $name }}.{{ $.Release.Namespace }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ $.Release.Namespace | quote }}}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{ $labels }}
spec:
  # Each revision has a new pod, which is ready once all others are current. `helm upgrade --wait` waits for that.
  # The old one runs until then, and they choose the same pods. So a release that changes the rule must have the
  # changelog delete this Deployment first.
  replicas: 1
  progressDeadlineSeconds: 86400
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
      annotations: {revision: {{ quote .Release.Revision }}}
    spec:
      {{- include "rangewell.pod" (list $ "meta") | nindent 6 }}
        - name: account
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
        - {name: scratch, emptyDir: {}}
      serviceAccountName: {{ $name }}
      containers:
        - name: rollout
          image: {{ include "rangewell.image" . }}
          command:
            - bash
            - -c
            - |
              {{- .Files.Get "files/rollout.sh" | nindent 14 }}
          env:
            - {name: NAMESPACE, value: {{ quote .Release.Namespace }}}
            - {name: RELEASE, value: {{ quote .Release.Name }}}
            - {name: ACCOUNT, value: /run/account}
            - {name: DONE, value: /tmp/done}
            - {name: PAUSE, value: "2"}
            - name: RULE
              value: |
                {{- .Files.Get "files/rollout.jq" | nindent 16 }}
          readinessProbe: {exec: {command: [test, -e, /tmp/done]}, periodSeconds: 2, failureThreshold: 1}
          resources: {requests: {cpu: 100m, memory: 256Mi}}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
          volumeMounts:
            - {name: account, mountPath: /run/account, readOnly: true}
            - {name: scratch, mountPath: /tmp}
