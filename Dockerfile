FROM --platform=$BUILDPLATFORM golang:1.26 AS build
ARG BUILDARCH TARGETARCH
RUN if [ "$TARGETARCH" != "$BUILDARCH" ]; then \
      apt-get update && apt-get install -y --no-install-recommends "crossbuild-essential-$TARGETARCH"; \
    fi
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
COPY scripts scripts
ARG TARGETOS VERSION
RUN GOOS=$TARGETOS GOARCH=$TARGETARCH VERSION=$VERSION scripts/build-executables /image/usr/local/bin
# The authorities are for S3 and for trace collectors.
RUN install -D -m 0644 /etc/ssl/certs/ca-certificates.crt /image/etc/ssl/certs/ca-certificates.crt && \
    install -d -m 1777 /image/tmp && \
    mkdir /state

FROM scratch
COPY --from=build /image /
COPY --from=build --chown=65532:65532 /state /var/lib/kvgate
ENV PATH=/usr/local/bin
USER 65532:65532
WORKDIR /var/lib/kvgate
ENTRYPOINT ["/usr/local/bin/kvgate"]
CMD ["--help"]
