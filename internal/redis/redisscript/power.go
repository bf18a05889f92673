package redisscript

import "math"

// The C library rounds powers and logarithms to the nearest double in all but rare cases. Package math does not: its Log10(1000) is below 3.
// So they are computed here with twice the precision.

// A doubleDouble is the sum of a rounded value and the remainder of that rounding.
type doubleDouble struct{ high, low float64 }

const (
	// taylorTermCount gives e^x to 2^-100 if |x| is at most ln(2)/2.
	taylorTermCount = 22
	// Past maxExponent, e^x is 0 or infinite.
	maxExponent = 750
)

var (
	ln2    = doubleDouble{math.Ln2, 2.3190468138462996e-17}
	log10E = doubleDouble{math.Log10E, 1.098319650216765e-17}
)

func addExactly(a, b float64) doubleDouble {
	sum := a + b
	roundedB := sum - a
	return doubleDouble{sum, (a - (sum - roundedB)) + (b - roundedB)}
}

func (a doubleDouble) add(b doubleDouble) doubleDouble {
	sum := addExactly(a.high, b.high)
	return addExactly(sum.high, sum.low+a.low+b.low)
}

func (a doubleDouble) multiply(b doubleDouble) doubleDouble {
	// The conversion prevents the fusion of this product with a later sum.
	product := float64(a.high * b.high)
	return addExactly(product, math.FMA(a.high, b.low, math.FMA(a.low, b.high, math.FMA(a.high, b.high, -product))))
}

func (a doubleDouble) divide(divisor float64) doubleDouble {
	quotient := a.high / divisor
	return addExactly(quotient, (math.FMA(-quotient, divisor, a.high)+a.low)/divisor)
}

// computeExpMinusOne returns e^x - 1 for |x| up to about ln(2)/2.
func computeExpMinusOne(x doubleDouble) doubleDouble {
	var sum doubleDouble
	for term := taylorTermCount; term > 0; term-- {
		sum = sum.add(doubleDouble{high: 1}).multiply(x).divide(float64(term))
	}
	return sum
}

// roundExponential returns e^x for |x| up to maxExponent.
func roundExponential(x doubleDouble) float64 {
	binaryExponent := math.Round(x.high / math.Ln2)
	reduced := x.add(ln2.multiply(doubleDouble{high: -binaryExponent}))
	return math.Ldexp(computeExpMinusOne(reduced).add(doubleDouble{high: 1}).high, int(binaryExponent))
}

// refineLogarithm returns ln(x) for a finite x above 0, by one step of Newton's method.
func refineLogarithm(x float64) doubleDouble {
	fraction, binaryExponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, binaryExponent = 2*fraction, binaryExponent-1
	}
	estimate := math.Log(fraction)
	correction := computeExpMinusOne(doubleDouble{high: -estimate}).multiply(doubleDouble{high: fraction}).add(doubleDouble{high: fraction - 1})
	return ln2.multiply(doubleDouble{high: float64(binaryExponent)}).add(correction.add(doubleDouble{high: estimate}))
}

func computeExponential(x float64) float64 {
	if math.Abs(x) <= maxExponent {
		return roundExponential(doubleDouble{high: x})
	}
	return math.Exp(x)
}

func computeLogarithm(x float64) float64 {
	if x > 0 && isFinite(x) {
		return refineLogarithm(x).high
	}
	return math.Log(x)
}

func computeDecimalLogarithm(x float64) float64 {
	if x > 0 && isFinite(x) {
		return refineLogarithm(x).multiply(log10E).high
	}
	return math.Log(x)
}

func computePower(base, exponent float64) float64 {
	if exponent == 2 {
		return base * base
	}
	estimate := math.Pow(base, exponent)
	if base == 0 || !isFinite(base) || !isFinite(exponent) || math.IsNaN(estimate) {
		return replaceNaN(estimate, base, exponent)
	}
	if logarithm := refineLogarithm(math.Abs(base)); math.Abs(logarithm.high*exponent) <= maxExponent {
		return math.Copysign(roundExponential(logarithm.multiply(doubleDouble{high: exponent})), estimate)
	}
	return estimate
}
