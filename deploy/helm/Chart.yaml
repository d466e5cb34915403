apiVersion: v2
name: rangewell
description: A shared memory pool for LLM serving, with its meta servers and etcd
version: 0.2.0
appVersion: 0.2.0
