package plan

import (
	"fmt"
	"hash/fnv"
)

// AcceleratorID turns a name that is unique in the site, such as a GPU's UUID, into an entry of Instance.Accelerators.
func AcceleratorID(name string) uint64 {
	sum := fnv.New64a()
	_, _ = sum.Write([]byte(name)) // a hash never fails
	return sum.Sum64()
}

// NumberedAccelerators gives ids to the accelerators of an engine that has a name which is unique in the site.
func NumberedAccelerators(engine string, count int) []uint64 {
	ids := make([]uint64, count)
	for at := range ids {
		ids[at] = AcceleratorID(fmt.Sprint(engine, "#", at))
	}
	return ids
}
