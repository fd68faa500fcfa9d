package extent

import (
	"strake/internal/rpc"
	"strake/internal/stream"
	"strake/internal/wire"
)

// checkWritable runs on the connection's reader, and promises nothing for the future.
func (n *Node) checkWritable(call rpc.Call, body []byte) {
	r := wire.NewReader(body)
	var err error
	n.mu.Lock()
	for left := r.Count(); left > 0 && err == nil; left-- {
		_, err = n.writableLocked(stream.ExtentID(r.Uint()))
	}
	n.mu.Unlock()
	if err == nil {
		err = r.Err()
	}
	if err != nil {
		call.Fail(err)
		return
	}
	call.Reply(nil)
}
