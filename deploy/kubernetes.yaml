# Three slotdb nodes. docs/operations/deployment.md lists what to create and change first.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: slotdb
---
apiVersion: v1
kind: Service
metadata:
  name: slotdb
  labels: {app.kubernetes.io/name: slotdb}
spec:
  clusterIP: None
  # A node must reach the leader before either is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: slotdb}
  ports:
    - {name: slotdb, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: slotdb-http
  labels: {app.kubernetes.io/name: slotdb}
spec:
  selector: {app.kubernetes.io/name: slotdb}
  ports:
    - {name: https, port: 7410}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: slotdb
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: slotdb}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: slotdb
spec:
  serviceName: slotdb
  replicas: 3
  podManagementPolicy: Parallel
  # An upgrade replaces the leader last, which a rolling update cannot do.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: slotdb}
  template:
    metadata:
      labels: {app.kubernetes.io/name: slotdb}
    spec:
      serviceAccountName: slotdb
      # The Service above would otherwise set variables that start with SLOTDB_.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: slotdb}
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: slotdb}
      containers:
        - name: slotdb
          image: slotdb:0.6.0
          env:
            - {name: SLOTDB_BUCKET, value: "s3://BUCKET/PREFIX"}
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            - {name: SLOTDB_ADVERTISE, value: "$(POD_NAME).slotdb.$(POD_NAMESPACE).svc:7400"}
            - {name: SLOTDB_CACHE_DIRECTORY, value: /var/cache/slotdb}
          ports:
            - {name: slotdb, containerPort: 7400}
            - {name: https, containerPort: 7410}
          # There is no CPU limit, because a throttled leader delays every write.
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 5Gi}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 1
            failureThreshold: 120
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            # Without subPath, a change of the Secret reaches the running node.
            - {name: security, mountPath: /etc/slotdb, readOnly: true}
            - {name: cache, mountPath: /var/cache/slotdb}
      volumes:
        - name: security
          secret: {secretName: slotdb-security, defaultMode: 0440}
        - name: cache
          emptyDir: {sizeLimit: 10Gi}
