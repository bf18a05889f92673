# The seed of the SDK and the sidecar, which then connect to the pods, and the address of HTTP clients.
apiVersion: v1
kind: Service
metadata:
  name: kvgate-gateway
spec:
  selector: {app.kubernetes.io/name: kvgate, app.kubernetes.io/component: gateway}
  ports:
    - {name: protocol, port: 7406}
    - {name: https, port: 7408}
