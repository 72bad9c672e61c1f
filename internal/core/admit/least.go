package admit

import "github.com/ebbgate/ebbgate/internal/core/model"

// LeastTarget is the strictest target under which an instance admits a short request beside one other.
// Under a stricter one, every request that finds it busy is refused.
func LeastTarget(profile *model.Profile) (firstS, perTokenS float64) {
	stepS := slowdownSlack * profile.DecodeS(2)
	return slowdownSlack*profile.PrefillS(1) + 2*stepS + deliveryS, stepS / (newWorkShare * paceShare)
}
