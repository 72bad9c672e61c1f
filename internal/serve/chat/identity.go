package chat

import (
	"fmt"
	"slices"

	"github.com/tidwall/gjson"
)

// CheckModel returns an error if an engine's event names any model but the expected ones. named says whether it names one.
func CheckModel(event []byte, expected ...string) (named bool, err error) {
	served := gjson.GetBytes(event, "model").Str
	if served != "" && !slices.Contains(expected, served) {
		return true, fmt.Errorf("the engine answered as the model %.200q, not %q", served, expected[0])
	}
	return served != "", nil
}

// checkModel catches an engine that was swapped since its last probe, before the expected name is written over its own.
// Asked for an adapter, engines give that name or their base model's.
func (a *Answer) checkModel(event []byte) (err error) {
	if a.identified {
		return nil
	}
	asked := a.weights()[0].Value
	a.identified, err = CheckModel(event, asked, a.settings.served(), a.settings.Model)
	return err
}
