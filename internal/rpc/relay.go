package rpc

// Callback makes a Call for a handler that is run directly. The body that goes
// with it must stay as it is until done has run.
func Callback(done Done) Call { return Call{local: done, owned: []byte{}} }
