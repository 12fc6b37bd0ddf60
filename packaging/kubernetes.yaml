# Servers and hosts for a trainer that uses `exec`. docs/kubernetes.md says what to fill in.
# No real Kubernetes cluster has run this file.
apiVersion: v1
kind: Namespace
metadata:
  name: forklog
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: v1
kind: ConfigMap
metadata: {name: settings, namespace: forklog}
data:
  config.toml: |
    [server]
    listen = "0.0.0.0:7400"
    credentials = "/etc/forklog/node"
    store = "s3://BUCKET/PREFIX"
    store-region = "us-east-1"
    store-credentials = "/etc/forklog/store/keys"
    # allow-registry = ["REGISTRY"]
    default-cpus = 2
    default-memory = "4g"
    default-network = "none"

    [host]
    listen = "0.0.0.0:7401"
    credentials = "/etc/forklog/node"
    store = "s3://BUCKET/PREFIX"
    store-region = "us-east-1"
    store-credentials = "/etc/forklog/store/keys"
    servers = ["https://server-0.server.forklog.svc:7400", "https://server-1.server.forklog.svc:7400"]
    mount-dir = "/run/forklog"
    cache-dir = "/var/cache/forklog"
    # The image has crun too, which starts containers faster. Sessions stay with their first runtime.
    runtime = "runc"
    container-network = true
    # Sessions reserve nothing, so this is what keeps their sum within the machine.
    capacity = 16
---
# This is what clients call.
apiVersion: v1
kind: Service
metadata: {name: api, namespace: forklog}
spec:
  selector: {app: forklog-server}
  ports: [{name: https, port: 7400}]
---
# These two give each node a name. A node becomes ready only after others have reached it by that.
apiVersion: v1
kind: Service
metadata: {name: server, namespace: forklog}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: forklog-server}
  ports: [{name: https, port: 7400}]
---
apiVersion: v1
kind: Service
metadata: {name: host, namespace: forklog}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: forklog-host}
  ports: [{name: https, port: 7401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: server, namespace: forklog}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: forklog-server}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: server, namespace: forklog}
spec:
  serviceName: server
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: forklog-server}
  template:
    metadata:
      labels: {app: forklog-server}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: forklog-server}
      containers:
        - name: server
          image: REGISTRY/forklog:VERSION
          args:
            - server
            - --config=/etc/forklog/settings/config.toml
            - --name=$(POD)
            - --advertise=https://$(POD).server.forklog.svc:7400
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - {name: DOCKER_CONFIG, value: /etc/forklog/logins}
          ports: [{name: https, containerPort: 7400}]
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/forklog/settings, readOnly: true}
            - {name: node, mountPath: /etc/forklog/node, readOnly: true}
            - {name: store, mountPath: /etc/forklog/store, readOnly: true}
            - {name: logins, mountPath: /etc/forklog/logins, readOnly: true}
      volumes:
        - {name: settings, configMap: {name: settings}}
        - {name: node, secret: {secretName: server, defaultMode: 288}}
        - {name: store, secret: {secretName: store, defaultMode: 288}}
        - {name: logins, secret: {secretName: logins, defaultMode: 288, optional: true}}
---
# Hosts are no DaemonSet, because others must reach each by a name that its certificate covers.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: host, namespace: forklog}
spec:
  serviceName: host
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: forklog-host}
  template:
    metadata:
      labels: {app: forklog-host}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # It keeps saving through an outage, and whatever is unsaved when it is killed is lost.
      terminationGracePeriodSeconds: 900
      nodeSelector: {forklog/host: "true"}
      tolerations: [{key: forklog/host, operator: Exists}]
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: forklog-host}
      containers:
        - name: host
          image: REGISTRY/forklog:VERSION
          args:
            - host
            - --config=/etc/forklog/settings/config.toml
            - --name=$(POD)
            - --advertise=https://$(POD).host.forklog.svc:7401
            # This lets sessions move between turns, and leaves 10 s for saves where a preemption gives 30.
            - --drain-on-sigterm=20s
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports: [{name: https, containerPort: 7401}]
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
          # It has no limits, since its sessions have their own and the machine is all theirs.
          resources:
            requests: {cpu: "4", memory: 8Gi}
          securityContext: {privileged: true}
          volumeMounts:
            - {name: settings, mountPath: /etc/forklog/settings, readOnly: true}
            - {name: node, mountPath: /etc/forklog/node, readOnly: true}
            - {name: store, mountPath: /etc/forklog/store, readOnly: true}
            - {name: cache, mountPath: /var/cache/forklog}
      volumes:
        - {name: settings, configMap: {name: settings}}
        - {name: node, secret: {secretName: host, defaultMode: 256}}
        - {name: store, secret: {secretName: store, defaultMode: 256}}
        - {name: cache, hostPath: {path: /var/cache/forklog, type: DirectoryOrCreate}}
