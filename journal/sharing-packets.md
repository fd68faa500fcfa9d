# Sharing packets between requests

## The question for ten machines

[On 600 nodes](full-size.md#the-causes) a request cost 1,170 µs, most of it for messages that no other request shared. A spike on loopback saved two fifths with few owners and a timer that stood for the round trip.
Loopback has neither a round trip nor a tunnel, and this machine's kernel cannot add delay. So only real machines can say what one exchange a round trip saves, and whether fewer packets win back the wait that it adds.
The same machines can say what holds repair to 3.4 MB/s a survivor, which [the lab does not show](repair-rate.md). Ten are enough, at the large run's 750 requests/s each.
