package redisscript

import (
	"math"
	"math/big"
	"sync"
)

// As for powers, the C library's circular functions round to the nearest double in all but rare cases, and those of package math do not.

const (
	// reductionGuardBits are the bits of π/2 beyond an angle's integer part. No double is within 2^-62 of a multiple of π/2.
	reductionGuardBits = 192
	halfPiBits         = 1024 + reductionGuardBits
	// sineTermCount gives a sine or cosine to 2^-100 if the angle is at most π/4.
	sineTermCount = 14
	// Below minRefinedAngle, an angle's sine, tangent and their inverses round to the angle itself.
	minRefinedAngle = 0x1p-30
)

// getScaledHalfPi returns π/2 times 2^halfPiBits, from the series 1 + 1/3 + (1·2)/(3·5) + ...
var getScaledHalfPi = sync.OnceValue(func() *big.Int {
	const extraBits = 32
	sum, term := new(big.Int), new(big.Int).Lsh(big.NewInt(1), halfPiBits+extraBits)
	for index := int64(1); term.Sign() > 0; index++ {
		sum.Add(sum, term)
		term.Quo(term.Mul(term, big.NewInt(index)), big.NewInt(2*index+1))
	}
	return sum.Rsh(sum, extraBits)
})

func (a doubleDouble) negate() doubleDouble { return doubleDouble{-a.high, -a.low} }

// roundQuotient returns a / b.
func roundQuotient(a, b doubleDouble) float64 {
	estimate := a.high / b.high
	return estimate + a.add(b.multiply(doubleDouble{high: -estimate})).high/b.high
}

// reduceAngle returns the distance of a finite angle from the nearest multiple of π/2, and that multiple modulo 4.
func reduceAngle(angle float64) (remainder doubleDouble, quadrant int) {
	if math.Abs(angle) <= math.Pi/4 {
		return doubleDouble{high: angle}, 0
	}
	_, exponent := math.Frexp(angle)
	scaleBits := exponent + reductionGuardBits
	halfPi := new(big.Int).Rsh(getScaledHalfPi(), uint(halfPiBits-scaleBits))
	quarterPi := new(big.Int).Rsh(halfPi, 1)
	scaled, _ := new(big.Float).SetMantExp(big.NewFloat(angle), scaleBits).Int(nil)
	multiple, rest := new(big.Int).DivMod(scaled.Add(scaled, quarterPi), halfPi, new(big.Int))
	exact := new(big.Float).SetInt(rest.Sub(rest, quarterPi))
	remainder.high, _ = exact.SetMantExp(exact, -scaleBits).Float64()
	remainder.low, _ = exact.Sub(exact, big.NewFloat(remainder.high)).Float64()
	return remainder, int(2*multiple.Bit(1) + multiple.Bit(0))
}

func refineSineAndCosine(angle float64) (sine, cosine doubleDouble) {
	reduced, quadrant := reduceAngle(angle)
	one, negatedSquare := doubleDouble{high: 1}, reduced.multiply(reduced).negate()
	sine, cosine = one, one
	for term := float64(2 * sineTermCount); term > 0; term -= 2 {
		sine = sine.multiply(negatedSquare).divide(term * (term + 1)).add(one)
		cosine = cosine.multiply(negatedSquare).divide(term * (term - 1)).add(one)
	}
	sine = sine.multiply(reduced)
	for range quadrant {
		sine, cosine = cosine, sine.negate()
	}
	return sine, cosine
}

// newCircularFunction returns the function that selects its result from an angle's sine and cosine. It leaves angles that
// are tiny or not finite to estimate.
func newCircularFunction(estimate func(float64) float64, selectResult func(sine, cosine doubleDouble) float64) func(float64) float64 {
	return func(angle float64) float64 {
		if !isFinite(angle) || math.Abs(angle) < minRefinedAngle {
			return replaceNaN(estimate(angle), angle)
		}
		return selectResult(refineSineAndCosine(angle))
	}
}

var (
	computeSine    = newCircularFunction(math.Sin, func(sine, _ doubleDouble) float64 { return sine.high })
	computeCosine  = newCircularFunction(math.Cos, func(_, cosine doubleDouble) float64 { return cosine.high })
	computeTangent = newCircularFunction(math.Tan, roundQuotient)
)

// refineAngle returns the angle of the point (x, y), by one step of Newton's method.
func refineAngle(y, x doubleDouble) float64 {
	estimate := math.Atan2(y.high, x.high)
	if !isFinite(x.high) || !isFinite(y.high) || x.high == 0 || y.high == 0 {
		return replaceNaN(estimate, x.high, y.high)
	}
	if math.Abs(estimate) < minRefinedAngle*minRefinedAngle {
		return estimate
	}
	// The scaling prevents an overflow or underflow of the products.
	_, exponent := math.Frexp(max(math.Abs(x.high), math.Abs(y.high)))
	x, y = x.scale(-exponent), y.scale(-exponent)
	// Package math loses the sign of y if y / x underflows.
	estimate = math.Copysign(estimate, y.high)
	sine, cosine := refineSineAndCosine(estimate)
	return estimate + y.multiply(cosine).add(x.multiply(sine).negate()).high/(x.high*cosine.high+y.high*sine.high)
}

func (a doubleDouble) scale(binaryExponent int) doubleDouble {
	return doubleDouble{math.Ldexp(a.high, binaryExponent), math.Ldexp(a.low, binaryExponent)}
}

// computeOtherLeg returns the square root of 1 - x², for |x| below 1.
func computeOtherLeg(x float64) doubleDouble {
	square := addExactly(1, -x).multiply(addExactly(1, x))
	root := math.Sqrt(square.high)
	return addExactly(root, (math.FMA(-root, root, square.high)+square.low)/(2*root))
}

func computeArcsine(x float64) float64 {
	if math.Abs(x) < 1 {
		return refineAngle(doubleDouble{high: x}, computeOtherLeg(x))
	}
	return math.Asin(x)
}

func computeArccosine(x float64) float64 {
	if math.Abs(x) < 1 {
		return refineAngle(computeOtherLeg(x), doubleDouble{high: x})
	}
	return math.Acos(x)
}

func computeArctangent(x float64) float64 { return computeArctangent2(x, 1) }

func computeArctangent2(y, x float64) float64 {
	return refineAngle(doubleDouble{high: y}, doubleDouble{high: x})
}

// The C library does not round the hyperbolic functions to the nearest double. It evaluates these identities in
// double precision, so they are evaluated in the same way.
const (
	// Past maxHyperbolicArgument, e^-x is below the precision of e^x.
	maxHyperbolicArgument = 22
	// Past maxFiniteExponent, e^x is infinite.
	maxFiniteExponent = 709.782712893384
)

func computeHalfExponential(x float64) float64 {
	if x <= maxFiniteExponent {
		return computeExponential(x) / 2
	}
	root := computeExponential(x / 2)
	return root / 2 * root
}

func computeHyperbolicSine(x float64) float64 {
	size := math.Abs(x)
	switch growth := math.Expm1(size); {
	case size < 1:
		return math.Copysign((2*growth-growth*growth/(growth+1))/2, x)
	case size < maxHyperbolicArgument:
		return math.Copysign((growth+growth/(growth+1))/2, x)
	default:
		return math.Copysign(computeHalfExponential(size), x)
	}
}

func computeHyperbolicCosine(x float64) float64 {
	switch size := math.Abs(x); {
	case size < math.Ln2/2:
		growth := math.Expm1(size)
		return 1 + growth*growth/(2*(1+growth))
	case size < maxHyperbolicArgument:
		power := computeExponential(size)
		return power/2 + 0.5/power
	default:
		return replaceNaN(computeHalfExponential(size), x)
	}
}

func computeHyperbolicTangent(x float64) float64 {
	size := math.Abs(x)
	if size < 1 {
		decay := math.Expm1(-2 * size)
		return math.Copysign(-decay/(decay+2), x)
	}
	return math.Copysign(1-2/(math.Expm1(2*size)+2), x)
}
