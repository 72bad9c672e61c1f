apiVersion: v2
name: ebbgate
description: Controllers, routers and gates of one Ebbgate site
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">=1.29.0-0" # for the engines' sidecars
