package queue

import (
	"encoding/binary"

	"strake/internal/partition"
	"strake/internal/wire"
)

// withoutTextsInLog keeps a receive from logging its messages a second time. Its holds are enough
// to deliver them again, so the log gets only their names.
func withoutTextsInLog(c *partition.Command) *partition.Command {
	c.Abridgement = &partition.Abridgement{Append: appendHoldNames, Restore: deliverAgain}
	return c
}

// appendHoldNames keeps a reply's first byte, and for each message its number and its receipt.
func appendHoldNames(dst, reply []byte) []byte {
	r := wire.NewReader(reply)
	dst = append(dst, r.Byte())
	for r.Len() > 0 {
		m := readDelivery(&r)
		dst = append(wire.AppendUint(dst, binary.BigEndian.Uint64(m.ID[8:])), m.Receipt[:]...)
	}
	return dst
}

// deliverAgain rebuilds a reply, unless one of its holds has gone. While a hold lasts, nobody else
// has a receipt with which to change the text.
func deliverAgain(tx partition.Tx, key, abridged []byte) (reply []byte, ok bool, err error) {
	q, exists, err := open(tx, key, partition.Reads)
	defer q.close()
	if err != nil || !exists {
		return nil, false, err
	}
	r := wire.NewReader(abridged)
	reply = append(reply, r.Byte())
	for r.Len() > 0 {
		number, until, issued := r.Uint(), readTicks(&r), readTicks(&r)
		h, found, err := q.getHold(until, number)
		if err != nil || !found || h.issued != issued {
			return nil, false, err
		}
		m, found, err := q.getMessage(number)
		if err != nil || !found { // It may have expired.
			return nil, false, err
		}
		reply = q.appendDelivery(reply, m, h, m.text)
	}
	return reply, true, r.Err()
}
