package account

import "fmt"

// Countable is something of which an account can have only so many, since every front-end holds them all.
type Countable struct {
	most   int
	beyond string
}

// These are all that there are. Azure allows a subscription as many grants.
var (
	Grants        = Countable{4000, "an account can have only %d grants; grant roles to groups"}
	Rules         = Countable{100, "an account can have only %d rules"}
	RowRules      = Countable{100, "an account can have rules for only %d tables"}
	Subscriptions = Countable{100, "an account can have only %d subscriptions"}
	CopySources   = Countable{100, "an account can have only %d sources"}
)

// Check fails if an account cannot have that many.
func (c Countable) Check(count int) error {
	if count > c.most {
		return fmt.Errorf(c.beyond, c.most)
	}
	return nil
}
