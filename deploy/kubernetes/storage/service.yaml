apiVersion: v1
kind: Service
metadata:
  name: kvgate-storage
spec:
  clusterIP: None
  # A node must reach its peers to become ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: storage}
  ports:
    - {name: protocol, port: 7400}
    - {name: admin, port: 7401}
