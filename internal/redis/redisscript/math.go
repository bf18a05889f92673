package redisscript

import (
	"math"
	"math/rand/v2"

	lua "github.com/yuin/gopher-lua"
)

const radiansPerDegree = math.Pi / 180

var mathLibrary = newLibrary(map[string]builtin{
	"abs": newUnaryMath(math.Abs), "ceil": newUnaryMath(math.Ceil), "floor": newUnaryMath(math.Floor), "sqrt": newUnaryMath(math.Sqrt),
	"exp": newUnaryMath(computeExponential), "log": newUnaryMath(computeLogarithm), "log10": newUnaryMath(computeDecimalLogarithm),
	"acos": newUnaryMath(computeArccosine), "asin": newUnaryMath(computeArcsine), "atan": newUnaryMath(computeArctangent), "atan2": newBinaryMath(computeArctangent2),
	"cos": newUnaryMath(computeCosine), "sin": newUnaryMath(computeSine), "tan": newUnaryMath(computeTangent),
	"cosh": newUnaryMath(computeHyperbolicCosine), "sinh": newUnaryMath(computeHyperbolicSine), "tanh": newUnaryMath(computeHyperbolicTangent),
	"deg":  newUnaryMath(func(radians float64) float64 { return radians / radiansPerDegree }),
	"rad":  newUnaryMath(func(degrees float64) float64 { return degrees * radiansPerDegree }),
	"fmod": newBinaryMath(func(a, b float64) float64 { return replaceNaN(math.Mod(a, b), a, b) }),
	"pow":  newBinaryMath(computePower),
	"max":  newExtremum(func(candidate, best float64) bool { return candidate > best }),
	"min":  newExtremum(func(candidate, best float64) bool { return candidate < best }),
	"ldexp": func(e *execution) int {
		return e.pushResults(lua.LNumber(math.Ldexp(e.checkNumber(1), e.checkInteger(2))))
	},
	"frexp": runFrexp, "modf": runModf, "random": runRandom,
}).addConstant("pi", lua.LNumber(math.Pi)).addConstant("huge", lua.LNumber(math.Inf(1))).addAlias("mod", "fmod")

// replaceNaN returns result, unless that is NaN. Then it returns the NaN that C would, whose sign shows in its text:
// that of an operand, or else the processor's result of an invalid operation.
func replaceNaN(result float64, operands ...float64) float64 {
	if !math.IsNaN(result) {
		return result
	}
	for _, operand := range operands {
		if math.IsNaN(operand) {
			return operand
		}
	}
	return math.Sqrt(-1)
}

func newUnaryMath(compute func(float64) float64) builtin {
	return func(e *execution) int { return e.pushResults(lua.LNumber(compute(e.checkNumber(1)))) }
}

func newBinaryMath(compute func(a, b float64) float64) builtin {
	return func(e *execution) int { return e.pushResults(lua.LNumber(compute(e.checkNumber(1), e.checkNumber(2)))) }
}

func newExtremum(isBetter func(candidate, best float64) bool) builtin {
	return func(e *execution) int {
		best := e.checkNumber(1)
		for position := 2; position <= len(e.arguments); position++ {
			if candidate := e.checkNumber(position); isBetter(candidate, best) {
				best = candidate
			}
		}
		return e.pushResults(lua.LNumber(best))
	}
}

func runFrexp(e *execution) int {
	fraction, exponent := math.Frexp(e.checkNumber(1))
	return e.pushResults(lua.LNumber(fraction), lua.LNumber(exponent))
}

func runModf(e *execution) int {
	integer, fraction := math.Modf(e.checkNumber(1))
	if math.IsInf(integer, 0) {
		fraction = math.Copysign(0, integer)
	}
	return e.pushResults(lua.LNumber(integer), lua.LNumber(fraction))
}

func runRandom(e *execution) int {
	if e.random == nil {
		e.random = rand.New(rand.NewPCG(e.RandomSeed, 0))
	}
	if len(e.arguments) == 0 {
		return e.pushResults(lua.LNumber(e.random.Float64()))
	}
	if len(e.arguments) > 2 {
		e.raiseError("wrong number of arguments")
	}
	lowest, highest := int64(1), truncateNumber(e.checkNumber(len(e.arguments)))
	if len(e.arguments) == 2 {
		lowest = truncateNumber(e.checkNumber(1))
	}
	if lowest > highest {
		e.raiseArgumentError(len(e.arguments), "interval is empty")
	}
	return e.pushResults(lua.LNumber(lowest + int64(e.random.Uint64N(uint64(highest-lowest)+1))))
}
