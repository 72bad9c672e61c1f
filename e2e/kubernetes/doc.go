// Package kubernetes tests the Helm chart on a real cluster, which it starts in Linux namespaces that have no link to the host's network.
//
//	e2e/kubernetes/install DIR
//	EBBGATE_KUBERNETES=DIR go test -tags long -v ./e2e/kubernetes
//
// The site begins on the last release's chart, and is upgraded under load.
//
// It needs root, cgroups, iproute2 and nftables, and skips without them. Where systemd owns the cgroups, run it under
// `systemd-run --scope --property Delegate=yes`. With cgroup v2, the other processes of its cgroup move to a child while it runs.
//
// The control plane, kubelets, kube-proxy, containerd, CoreDNS and Helm are real.
// Engines and the meter are simulated, and the GPU exporter and the metrics adapter are fakes.
package kubernetes
