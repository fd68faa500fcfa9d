package oidc

import (
	"encoding/json"

	"github.com/go-jose/go-jose/v4/jwt"
)

// claims are those that Strake reads. The ones that can only add to what a token's holder may do count as absent if they
// have another type, since issuers differ. The ones that limit a token spoil it then.
type claims struct {
	Issuer    string           `json:"iss"`
	Audience  jwt.Audience     `json:"aud"`
	NotBefore *jwt.NumericDate `json:"nbf"`
	Expiry    *jwt.NumericDate `json:"exp"`

	Subject optionalText `json:"sub"`
	Object  optionalText `json:"oid"`
	Tenant  optionalText `json:"tid"`
	Groups  groupList    `json:"groups"`
}

// optionalText is empty unless it was given a string.
type optionalText string

func (t *optionalText) UnmarshalJSON(encoded []byte) error {
	_ = json.Unmarshal(encoded, (*string)(t))
	return nil
}

// groupList is one group or a list of them. Each is a string, or an object with that as its value, as RFC 9068
// recommends. A number is left out: subjects are often numbers too, and the group 7 must not have the grants of the user 7.
type groupList []string

func (l *groupList) UnmarshalJSON(encoded []byte) error {
	var given any
	err := json.Unmarshal(encoded, &given)
	groups, isList := given.([]any)
	if !isList {
		groups = []any{given}
	}
	for _, group := range groups {
		if object, isObject := group.(map[string]any); isObject {
			group = object["value"]
		}
		if name, _ := group.(string); name != "" {
			*l = append(*l, name)
		}
	}
	return err
}
