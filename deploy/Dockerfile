# From the repository's root: docker build -f deploy/Dockerfile -t rangewell .
# Linted, but not built by Docker: see README.md beside this file.

FROM debian:12-slim AS build
SHELL ["/bin/bash", "-o", "pipefail", "-c"]
WORKDIR /src
COPY scripts scripts
RUN scripts/install-deps.sh build
COPY . .
RUN cmake -B build -G Ninja -DRANGEWELL_BENCH=OFF -DRANGEWELL_TESTS=OFF \
    && cmake --build build -j "$(scripts/jobs.sh)" --target rangewell_program \
    && ldd build/bin/rangewell | awk '/=>/ { sub(".*/lib/", "*/lib/", $3); print $3 }' | xargs dpkg-query --search \
    | cut -d: -f1 | sort -u > runtime.apt

FROM debian:12-slim
COPY --from=build /src/runtime.apt /usr/local/share/rangewell/runtime.apt
RUN apt-get update \
    && xargs -a /usr/local/share/rangewell/runtime.apt apt-get install -y --no-install-recommends \
    && rm -rf /var/lib/apt/lists/*
COPY --from=build /src/build/bin/rangewell /usr/local/bin/rangewell
USER 65532:65532
ENTRYPOINT ["rangewell"]
