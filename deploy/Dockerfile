# From the repository's root: docker build -f deploy/Dockerfile -t rangewell .
# Linted, but not built by Docker: see README.md beside this file.

FROM python:3.12-slim-bookworm AS build
COPY . /src
# hadolint ignore=DL3013
RUN pip install --no-cache-dir --target /opt/rangewell /src && rm -r /opt/rangewell/bin /opt/rangewell/rangewell

FROM debian:12-slim
# etcd is here because its guard, which is part of the program, starts it. The chart's rollout uses curl and jq.
# hadolint ignore=DL3008
RUN apt-get update && apt-get install -y --no-install-recommends curl etcd-server etcd-client jq && rm -rf /var/lib/apt/lists/*
COPY --from=build /opt/rangewell /opt/rangewell
RUN ln -s /opt/rangewell/rangewell_program/rangewell /usr/local/bin/rangewell
USER 65532:65532
ENTRYPOINT ["rangewell"]
