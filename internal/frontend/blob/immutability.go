package blob

import (
	"strake/internal/frontend/auth"
	"strake/internal/frontend/rest"
	"strake/internal/object/access"
	"strake/internal/object/blob"
)

const (
	legalHoldHeader   = "x-ms-legal-hold"
	policyUntilHeader = "x-ms-immutability-policy-until-date"
	policyModeHeader  = "x-ms-immutability-policy-mode"
)

// The headers that each kind of operation takes. Any other refuses them.
var (
	legalHoldHeaders    = []string{legalHoldHeader}
	policyHeaders       = []string{policyUntilHeader, policyModeHeader}
	immutabilityHeaders = []string{legalHoldHeader, policyUntilHeader, policyModeHeader}
)

// As in Azure, a contributor may set a hold, and only an owner a policy.
var (
	protectBlob = auth.ToBlob("i")
	holdBlob    = auth.Need{Level: auth.OnObject, Account: "i", Service: "i", Roles: access.BlobWriters}
)

// policy returns the end of the policy that the request asks for, or zero.
func (in *parser) policy() (until blob.Ticks, locked bool) {
	mode, date := in.choice(policyModeHeader, "Unlocked", "Locked", "Mutable"), in.date(policyUntilHeader)
	switch {
	case date.Set && mode == "Mutable":
		in.rejectHeader(policyModeHeader)
	case date.Set && date.Value <= 0, in.r.HasEmptyHeader(policyUntilHeader):
		in.rejectHeader(policyUntilHeader)
	case mode == "Unlocked" || mode == "Locked":
		in.required(policyUntilHeader)
	}
	return blob.Ticks(date.Value), mode == "Locked"
}

// parseImmutability has the blob that the request makes get the hold and the policy that it asks for.
func (c *call) parseImmutability() {
	var asked blob.Immutability
	asked.Until, asked.Locked = c.in.policy()
	if c.in.flag(legalHoldHeader) {
		asked.Hold = blob.Held
	}
	if asked.Until != 0 {
		c.in.reject(c.grant.Allow(protectBlob, c.ref.Container.Name))
	}
	if asked.Restricts() {
		c.in.reject(c.grant.Allow(holdBlob, c.ref.Container.Name))
		c.ref = c.ref.MakingImmutable(asked)
	}
}

func (c *call) setLegalHold() error {
	c.in.required(legalHoldHeader)
	snapshot, k, hold := c.in.snapshot("snapshot"), c.in.writeConditions(), blob.Released
	if c.in.flag(legalHoldHeader) {
		hold = blob.Held
	}
	if c.in.invalid != nil {
		return c.in.invalid
	}
	setImmutability(c.w, &blob.Immutability{Hold: hold})
	return c.ref.SetLegalHold(c.r.Context(), snapshot, hold, k)
}

func (c *call) setImmutabilityPolicy() error {
	c.in.required(policyUntilHeader)
	return c.changePolicy(c.in.policy())
}

func (c *call) deleteImmutabilityPolicy() error { return c.changePolicy(0, false) }

func (c *call) changePolicy(until blob.Ticks, locked bool) error {
	snapshot, k := c.in.snapshot("snapshot"), c.in.writeConditions()
	if c.in.invalid != nil {
		return c.in.invalid
	}
	setImmutability(c.w, &blob.Immutability{Until: until, Locked: locked})
	return c.ref.SetImmutabilityPolicy(c.r.Context(), snapshot, until, locked, k)
}

func policyMode(m *blob.Immutability) string {
	if m.Locked {
		return "locked"
	}
	return "unlocked"
}

func setImmutability(w *rest.Response, m *blob.Immutability) {
	if m.Until != 0 {
		w.SetTime(policyUntilHeader, m.Until.Time())
		w.SetHeader(policyModeHeader, policyMode(m))
	}
	if m.Hold != blob.NeverHeld {
		w.SetBool(legalHoldHeader, m.Hold == blob.Held)
	}
}

func (d details) writeImmutability(x rest.XML, m *blob.Immutability) {
	if d.policy && m.Until != 0 {
		x.Time("ImmutabilityPolicyUntilDate", m.Until.Time())
		x.Text("ImmutabilityPolicyMode", policyMode(m))
	}
	if d.legalHold && m.Hold != blob.NeverHeld {
		x.Bool("LegalHold", m.Hold == blob.Held)
	}
}
