//go:build browser

package browser_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"strake/test/cluster"
	"strake/test/must"
)

func TestWhoUsesTheClusterAndWhy(t *testing.T) {
	const hostileName = "<img/src=x/onerror=alert(1)>"
	c, p := openWithToken(t, "a", "b", "c")
	jobs := c.Clients().Queues.NewQueueClient("jobs")
	must.Get(jobs.Create(t.Context(), nil))
	for range 7 {
		must.Get(jobs.EnqueueMessage(t.Context(), "job", nil))
	}
	blobs := c.Connect(c.NewAccount("hoarder"), cluster.QuickRetries).Blobs
	must.Get(blobs.CreateContainer(t.Context(), "attic", nil))
	must.Get(blobs.UploadBuffer(t.Context(), "attic", hostileName, make([]byte, 3<<20), nil))
	c.JSON(nil, "account", "quota", "hoarder", "1MiB")
	repeat(t, func() {
		_, _ = blobs.UploadBuffer(t.Context(), "attic", "more", []byte("more"), nil)
		_, _ = blobs.ServiceClient().NewContainerClient("attic").NewBlobClient(hostileName).GetProperties(t.Context(), nil)
	})

	p.step("an account over its quota", func(p page) {
		p.awaitText("#causes", "Account hoarder holds more than it may")
		p.await(`/Denied a second\s+[1-9]/.test($("#figures").innerText)`)
		p.await(`/hoarder\s*full\s+3 MiB of 1 MiB/.test($("#accounts").innerText) && $("#accounts td mark")`)
		p.await(`/hoarder\/attic\s+container\s+3 MiB/.test($("#resources").innerText)`)
	})
	p.step("the largest, and the bytes that move", func(p page) {
		p.await(`/hoarder\/attic\s+container\s+3 MiB/.test($("#largest").innerText)`)
		p.await(`/hoarder.*[KM]iB\s*$/m.test($("#accounts").innerText) && !$("#accounts").innerText.includes("calendar")`)
	})
	p.step("a queue's backlog", func(p page) { p.await(`/jobs\s+queue.*\s7\s+\d+ s/.test($("#resources").innerText)`) })
	p.step("latency", func(p page) {
		p.await(`/GetBlobProperties.* ms/.test($("#operations").innerText) && /an1.* ms/.test($("#frontends").innerText)`)
	})
	p.step("names stay text", func(p page) {
		p.awaitText("#keys", hostileName)
		p.await(`!$("main img")`)
	})
	p.step("a backup", func(p page) {
		p.await(`/Last good backup\s+None/.test($("#figures").innerText)`)
		c.JSON(nil, "backup", "create", "--to", t.TempDir())
		p.await(`/Last good backup\s+\d+ s/.test($("#figures").innerText)`)
	})
	p.step("refreshing keeps what is selected", func(p page) {
		p.tap("#slowest summary")
		p.awaitText("#slowest details[open]", "request ID")
		opened := run(p, chromedp.Evaluate[string](`document.querySelector("#slowest details[open]").innerText`))
		for _, selector := range []string{"#keys code", "#causes code", "#accounts tbody th"} {
			selected := run(p, chromedp.Evaluate[string](fmt.Sprintf(`getSelection().selectAllChildren(document.querySelector(%q)), getSelection().toString()`, selector)))
			p.awaitRefreshes()
			p.await(fmt.Sprintf(`getSelection().toString() == %q && !getSelection().isCollapsed`, selected))
		}
		p.awaitText("#slowest details[open]", opened)
		p.await(`(getSelection().empty(), true)`)
	})
	p.await(contrasts + ".every((ratio) => ratio >= 4.5)")
	p.screenshot("usage")
	p.showOnAPhone("usage-narrow")
}
