#!/usr/bin/env python3
"""run.py 'bench arguments' VARIANT...   A variant is PROGRAM[,ENV=VALUE...][,unreplicated]"""
import json, os, subprocess, sys, time
bins=os.getenv("BINS","/dev/shm/serve-bin"); args = sys.argv[1].split()
for variant in sys.argv[2:]:
    program, *words = variant.split(",")
    env, more, server = dict(os.environ), [], "replicated"
    for w in words:
        if w[0] == "@": more += ["--set", w[1:]]
        elif w in ("unreplicated", "nbdkit", "qemu"): server = w
        else: k, _, v = w.partition("="); env["TM_" + k] = v or "1"
    began = time.time()
    r = subprocess.run(["timeout", "-s", "INT", "150", f"{bins}/tidemark-lab", "bench", *args, *more, "--json", "--servers", server, "--node-program", f"{bins}/{program}"], env=env, capture_output=True, text=True)
    try: s = json.loads(r.stdout)["servers"][server]
    except Exception: print(variant, "FAILED", (r.stderr + r.stdout)[:300].strip(), flush=True); continue
    if "each_write" not in s:
        print(variant, " | ".join(" ".join(f"{x/1e3:.1f}" for x in row.values()) for row in s["rates"].values()), f"m={s.get('shards_mirrored')}" if s.get("shards_mirrored", 3) != 3 else "", flush=True); continue
    e, l = s["each_write"], s["latency"]
    line = f"{variant} {s['writes_per_second']/1e3:.1f}k " + "/".join(f"{v*1e3:.2f}" for k,v in l.items() if k.endswith("seconds")) + f" us={e['source_cpu_seconds']*1e6:.0f}+{(e['all_cpu_seconds']-e['source_cpu_seconds'])*1e6:.0f} w={e['wakeups']:.1f}"
    if s.get("lag"): line += f" lag={s['lag']['p99_seconds']*1e3:.0f}" + (f" m={s['shards_mirrored']}" if s['shards_mirrored'] != s['shards'] else "")
    if e.get("disk_bytes"): line += f" f={e['flushes']:.1f} {e['disk_bytes']/1e3:.0f}K"
    if os.getenv("V"): line += f" [{time.time()-began:.0f}s] " + " ".join(f"{k}:{t['cpu_seconds']*1e6:.0f}/{t['wakeups']:.2f}" for k, t in e["threads"].items() if t["cpu_seconds"] > 1e-6)
    print(line, flush=True)
