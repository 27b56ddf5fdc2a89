# R4c: a frozen site of one host understates its lag (open)

A virtual machine that is frozen without knowing it loses that time on every clock. `KnownBug.ALoneHostThatWasFrozen…` shows a lag of
under 1 s for an image that is a minute old.

With the link up, the next commit corrects the figure. With the source gone, nothing in the site saw the time pass. The wall clock shows
it only once NTP has stepped it, and it also steps for other reasons, which must not move the lag. So we built nothing. A second standby
host is the cure.
