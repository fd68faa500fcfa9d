package auth_test

import "strings"

// operation is a request, with what Azure documents that a signature needs for it.
// Any one of the permissions will do, unless a plus joins them.
type operation struct {
	method, target, body    string // In target and body, @ stands for the container, queue or table.
	service, level, account string
	headers                 []string
}

func permits(granted, needed string) bool {
	if first, second, both := strings.Cut(needed, "+"); both {
		return strings.Contains(granted, first) && strings.Contains(granted, second)
	}
	return strings.ContainsAny(granted, needed)
}

var serviceOperations = []operation{
	{"GET", "?restype=service&comp=properties&", "", "", "s", "r", nil},
	{"PUT", "?restype=service&comp=properties&", "<StorageServiceProperties/>", "", "s", "w", nil},
	{"GET", "?restype=service&comp=stats&", "", "", "s", "r", nil},
}

const (
	message = "<QueueMessage><MessageText>x</MessageText></QueueMessage>"
	someID  = "/messages/00000000-0000-0000-0000-000000000000?popreceipt=x&visibilitytimeout=1&"
)

var queueOperations = append([]operation{
	{"GET", "?comp=list&", "", "", "s", "l", nil},
	{"PUT", "@?", "", "", "c", "cw", nil},
	{"GET", "@?comp=metadata&", "", "r", "c", "r", nil},
	{"PUT", "@?comp=metadata&", "", "", "c", "w", nil},
	{"GET", "@?comp=acl&", "", "", "c", "", nil},
	{"PUT", "@?comp=acl&", "", "", "c", "", nil},
	{"POST", "@/messages?", message, "a", "o", "a", nil},
	{"GET", "@/messages?peekonly=true&", "", "r", "o", "r", nil},
	{"GET", "@/messages?", "", "p", "o", "p", nil},
	{"PUT", "@" + someID, message, "u", "o", "u", nil},
	{"DELETE", "@" + someID, "", "p", "o", "p", nil},
	{"DELETE", "@/messages?", "", "", "o", "d", nil},
	{"DELETE", "@?", "", "", "c", "d", nil},
}, serviceOperations...)

const (
	entity     = `{"PartitionKey":"p","RowKey":"r"}`
	someEntity = "@(PartitionKey='p',RowKey='r')?"
	partHead   = "Content-Type: application/http\r\n\r\n"
	batchQuery = "--b\r\n" + partHead + "GET /@() HTTP/1.1\r\n\r\n--b--\r\n"
)

var (
	ifPresent = []string{"If-Match", "*"}
	multipart = []string{"Content-Type", "multipart/mixed; boundary=b"}
)

// changeSet is a batch of one request.
func changeSet(method, target, headers string) string {
	return "--b\r\nContent-Type: multipart/mixed; boundary=c\r\n\r\n--c\r\n" + partHead +
		method + " /" + target + " HTTP/1.1\r\n" + headers + "\r\n" + entity + "\r\n--c--\r\n--b--\r\n"
}

var tableOperations = append([]operation{
	{"GET", "Tables?", "", "", "c", "l", nil},
	{"GET", "Tables('@')?", "", "", "c", "l", nil},
	{"POST", "Tables?", `{"TableName":"@"}`, "", "c", "cw", nil},
	{"GET", "@?comp=acl&", "", "", "c", "", nil},
	{"PUT", "@?comp=acl&", "", "", "c", "", nil},
	{"GET", "@()?", "", "r", "o", "r", nil},
	{"GET", someEntity, "", "r", "o", "r", nil},
	{"POST", "@?", entity, "a", "o", "a", nil},
	{"PUT", someEntity, entity, "u", "o", "u", ifPresent},
	{"PATCH", someEntity, entity, "u", "o", "u", ifPresent},
	{"PUT", someEntity, entity, "a+u", "o", "a+u", nil},
	{"MERGE", someEntity, entity, "a+u", "o", "a+u", nil},
	{"POST", someEntity, "", "d", "o", "d", []string{"If-Match", "*", "X-HTTP-Method", "DELETE"}},
	{"DELETE", someEntity, "", "d", "o", "d", ifPresent},
	{"POST", "$batch?", batchQuery, "r", "o", "r", multipart},
	{"POST", "$batch?", changeSet("POST", "@", ""), "a", "o", "a", multipart},
	{"POST", "$batch?", changeSet("MERGE", someEntity, "If-Match: *\r\n"), "u", "o", "u", multipart},
	{"POST", "$batch?", changeSet("PUT", someEntity, ""), "a+u", "o", "a+u", multipart},
	{"POST", "$batch?", changeSet("DELETE", someEntity, "If-Match: *\r\n"), "d", "o", "d", multipart},
	{"DELETE", "Tables('@')?", "", "", "c", "d", nil},
}, serviceOperations...)

// blobOperations are sent without arguments, which is enough to learn whether they are let in.
var blobOperations = append([]operation{
	{"GET", "?comp=list&", "", "", "s", "l", nil},
	{"GET", "?comp=blobs&", "", "", "o", "f", nil},
	{"PUT", "@?restype=container&", "", "", "c", "cw", nil},
	{"GET", "@?restype=container&", "", "", "c", "r", nil},
	{"GET", "@?restype=container&comp=metadata&", "", "", "c", "r", nil},
	{"PUT", "@?restype=container&comp=metadata&", "", "", "c", "w", nil},
	{"GET", "@?restype=container&comp=acl&", "", "", "c", "", nil},
	{"PUT", "@?restype=container&comp=acl&", "", "", "c", "", nil},
	{"PUT", "@?restype=container&comp=lease&", "", "", "c", "w", []string{"x-ms-lease-action", "renew"}},
	{"PUT", "@?restype=container&comp=lease&", "", "", "c", "wd", []string{"x-ms-lease-action", "break"}},
	{"GET", "@?restype=container&comp=list&", "", "l", "c", "l", nil},
	{"GET", "@?restype=container&comp=blobs&", "", "f", "c", "f", nil},
	{"GET", "@/b?", "", "r", "o", "r", nil},
	{"HEAD", "@/b?", "", "r", "o", "r", nil},
	{"GET", "@/b?comp=metadata&", "", "r", "o", "r", nil},
	{"GET", "@/b?comp=blocklist&", "", "r", "o", "r", nil},
	{"GET", "@/b?comp=pagelist&", "", "r", "o", "r", nil},
	{"GET", "@/b?comp=tags&", "", "t", "o", "t", nil},
	{"PUT", "@/b?comp=tags&", "", "t", "o", "t", nil},
	{"PUT", "@/b?", "", "cw", "o", "cw", nil},
	{"PUT", "@/b?", "", "cw", "o", "cw", []string{"x-ms-copy-source", "nowhere"}},
	{"PUT", "@/b?comp=block&", "", "cw", "o", "cw", nil},
	{"PUT", "@/b?comp=blocklist&", "", "cw", "o", "cw", nil},
	{"PUT", "@/b?comp=snapshot&", "", "cw", "o", "cw", nil},
	{"PUT", "@/b?comp=appendblock&", "", "aw", "o", "aw", nil},
	{"PUT", "@/b?comp=seal&", "", "w", "o", "w", nil},
	{"PUT", "@/b?comp=page&", "", "w", "o", "w", nil},
	{"PUT", "@/b?comp=properties&", "", "w", "o", "w", nil},
	{"PUT", "@/b?comp=metadata&", "", "w", "o", "w", nil},
	{"PUT", "@/b?comp=tier&", "", "w", "o", "w", nil},
	{"PUT", "@/b?comp=copy&", "", "w", "o", "w", nil},
	{"PUT", "@/b?comp=lease&", "", "w", "o", "w", []string{"x-ms-lease-action", "renew"}},
	{"PUT", "@/b?comp=lease&", "", "wd", "o", "wd", []string{"x-ms-lease-action", "break"}},
	{"DELETE", "@/b?", "", "d", "o", "d", nil},
	{"DELETE", "@?restype=container&", "", "", "c", "d", nil},
}, serviceOperations...)
