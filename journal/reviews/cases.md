# The 109 cases

## On dd7b818

One whole run, nine at a time, at a load average of 300 to 500: 99 right, 3 wrong, 7 untold. Only the verdicts were read, and the controls were not run.

| Case | Verdict | Why |
|---|---|---|
| `standby-etcd-stalls-group` | Wrong | The open bug S20 |
| `older-image-is-refused` | Wrong | As below |
| `cold-volumes` | Wrong: a lag of 25 s | It began in the first two minutes, while all cases shared one slice of the cores. Not traced. |
| `checks-with-older-file`, `copied-folder-is-not-synced`, `burst-without-etcd-hangs-writes` | Untold | The same |
| `given-up-disk-is-served`, `last-sync-damage` | Untold | Out of time |
| `no-alert-when-no-shard-serves`, `full-volume-drains-slowly` | Untold | Its Ctrl-C came too late; it printed a lag of 14.5 s and gave no verdict |

## On 5fa821a

One whole run, three at a time, at a load average of 200 to 600 on 32 cores: 96 right, 8 wrong, 5 untold. Each of the 13 was read, and
all but two were run again, at a load average of 100 to 450. No case found lost data or a wrong read. The controls were not run, and
nothing ran on a quiet machine, so **no figure of time here shows a cure or a fault**.

| Case | First run | Why, and what followed |
|---|---|---|
| `mtu-black-hole` | Wrong | Wrong again. With no commit for over 10 s, the source said `catching-up` and no problem in 2 and 3 of 20 looks. Not mended here; see [H8](../bugs/h08-link-that-delivers-nothing.md). |
| `saves-full-in-burst` | Wrong | Wrong again: the lag peaked at 1.96 and 2.21 of the burst, where the bar is 0.5. Right on f0cbeae, at a load average of 150 to 225: 0.38, and the image stood for 1.2 s at most. In the wrong runs it stood for only 17 and 28 s of a lag near 100 s, where the bug stood it still for the whole burst. That points to the load; their logs are gone. |
| `slow-standby-no-image` | Wrong | Two source hosts had been left behind for 163 s, and `promote` asked for `--image`. The second run was always promotable, but wrong by a lag of 35.5 s. [A starved copy kept the stream](../bugs/starved-copy-keeps-the-stream.md); with that mended, 6.2 s. The 163 s were not seen again, and their logs are gone. |
| `standby-etcd-stalls-group` | Wrong | The open bug S20. Not run again. |
| `slow-source-stalls-group` | Wrong: 118 s | Right the second time: 10.6 s. |
| `slow-standby-disk` | Wrong: out of time | Status called both nodes starved. Right the second time: 3.3 s. |
| `restart-in-backlog` | Wrong: 0.99 of the burst | Right the second time: 0.38. |
| `older-image-is-refused` | Wrong | It does not know `--image whole`, which the refusal names. The copy that [tries it](changed-tests.md) is right. |
| `given-up-disk-is-served` | Untold | A lost disk is now restored on the same node. With the old disk put back there, `rejoin` had not ended when the case ran out of time. A copy puts it back after the rejoin, and tries four export names before and after the fence: right. |
| `rot-spreads` | Untold | Out of time after three of its five steps, which were right. A second run looked for a file too early. A copy with the last two steps is right. |
| `no-alert-when-no-shard-serves` | Untold | Its Ctrl-C came too late. Right the second time. |
| `restore-with-older-file` | Untold | etcd did not answer its `reload`. Right the second time. |
| `full-volume-drains-slowly` | Untold | It printed a right figure, a lag of 0.1 s, and then did not exit with 0. Not run again. |

Nobody else has checked the copies of `given-up-disk-is-served`, `rot-spreads` and `restore-erases-only-copy`.

## Right, but not plainly

| Case | What happened |
|---|---|
| `restore-erases-only-copy` | `restore` refused, as the node was still starting. A copy that waits for it is right: the restore ran, and kept the file. |
| `old-config-verify-says-equal` | `verify` exited 0 with the older file and with the right one, which the case takes for damage that was mended meanwhile. |
| `adoption-at-the-standby-wipes-the-file`, `refused-growth-is-half-applied`, `restart-skips-config-checks`, `reload-drops-the-history-unasked`, `rejoin-to-a-lost-site`, `old-seal-outlives-unreplicated-run`, `unreplicated-host-is-stood-in-for` | Each ends with a refusal, where the case is about that refusal. The logs of the first two and the last two do not give its words. |
