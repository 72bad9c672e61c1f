package forecast

import "math"

// Normal is a quantity that is known by its mean and variance.
type Normal struct{ Mean, Variance float64 }

// Deviation is the standard deviation.
func (n Normal) Deviation() float64 { return math.Sqrt(n.Variance) }

// Above is the quantile that lies so many standard deviations above the mean.
func (n Normal) Above(deviations float64) float64 { return n.Mean + deviations*n.Deviation() }

// Plus is the sum with an independent quantity.
func (n Normal) Plus(other Normal) Normal {
	return Normal{n.Mean + other.Mean, n.Variance + other.Variance}
}

// Times scales the quantity.
func (n Normal) Times(factor float64) Normal {
	return Normal{factor * n.Mean, factor * factor * n.Variance}
}

// Around has a mean and a standard deviation.
func Around(mean, deviation float64) Normal { return Normal{mean, deviation * deviation} }
