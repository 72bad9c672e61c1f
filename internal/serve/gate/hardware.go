package gate

import (
	"fmt"
	"hash/fnv"
	"sync"

	"github.com/ebbgate/ebbgate/internal/base/clock"
	"github.com/ebbgate/ebbgate/internal/base/config"
)

var bootID = sync.OnceValue(func() string {
	id, _ := clock.Boot()
	return id
})

// hardwareID is plan.Gate's Hardware. A new pod on the same host has another name and address, but the same kernel.
func hardwareID(bootID string, engines []config.Engine) uint64 {
	if bootID == "" {
		return 0
	}
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(bootID)) // a hash never fails
	for _, engine := range engines {
		_, _ = sum.Write([]byte(" " + engine.URL))
	}
	return sum.Sum64()
}

// enginesID is plan.Gate's Engines. A URL means the same engine only within one network namespace.
func enginesID(bootID string, network uint64, engines []config.Engine) uint64 {
	if bootID == "" || network == 0 {
		return 0
	}
	return hardwareID(fmt.Sprint(bootID, "/", network), engines)
}
