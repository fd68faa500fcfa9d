package experiment

import "time"

// These two are off because they only waste time. Turn them on beside a real switch: their costs are known,
// so they show how small an effect the measurement can see. See journal/experiments.md.
var smallCost, largeCost = New("cost-2us"), New("cost-10us")

// PlantCosts is called once for each request of a client.
func PlantCosts() {
	if Built && smallCost.On() {
		spin(2 * time.Microsecond)
	}
	if Built && largeCost.On() {
		spin(10 * time.Microsecond)
	}
}

func spin(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
	}
}
