package rest

// The lengths of a container's, a table's or a queue's name.
const (
	minNameBytes = 3
	MaxNameBytes = 63
)

// CheckName accepts the name of a container or a queue: small letters and digits,
// with single hyphens between them.
func CheckName(name string) error {
	if len(name) < minNameBytes || len(name) > MaxNameBytes {
		return &Error{Code: "OutOfRangeInput", Message: "The specified resource name length is not within the permissible limits."}
	}
	for i := range len(name) {
		c := name[i]
		innerHyphen := c == '-' && 0 < i && i < len(name)-1 && name[i-1] != '-'
		if !innerHyphen && (c < 'a' || c > 'z') && (c < '0' || c > '9') {
			return Fail("InvalidResourceName", "")
		}
	}
	return nil
}
