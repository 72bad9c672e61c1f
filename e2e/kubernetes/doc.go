// Package kubernetes tests the Helm chart on a real cluster, which it starts in Linux namespaces that have no link to the host's network.
//
//	e2e/kubernetes/install DIR
//	EBBGATE_KUBERNETES=DIR go test -v ./e2e/kubernetes
//
// It needs root, cgroup v1, iproute2 and nftables, and skips without them. The control plane, kubelets, kube-proxy, containerd, CoreDNS
// and Helm are real. Engines and the meter are simulated, and the GPU exporter and the metrics adapter are fakes.
package kubernetes
