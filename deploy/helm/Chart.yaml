apiVersion: v2
name: flotilla
description: A replicated log and key-value store, with a StatefulSet in each zone
type: application
version: 0.5.0
appVersion: 0.5.0
