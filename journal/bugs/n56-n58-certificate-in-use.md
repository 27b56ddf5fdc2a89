# N56, N58: three readers of the certificate disagreed

**Who found it.** The tester of guards.

**How it showed.** With an empty `.crt`, a running node lost etcd at its next connection, `status` blamed etcd, and the warning for the old
certificate ended. `status` never warned of the operator's own.

**Cause.** Channels kept the last good files. etcd's client and the sentry each read the files for themselves. Only commands that give orders looked at their own certificate.

**Fix.** A process has one `os::TlsIdentity` for its files, which all three share. Files that stay unusable for two rounds are the problem
`certificate-unusable`. `status` judges its own certificate as it does a node's. One that has expired is named as the reason why nobody answers.

**Cost.** None known.

**Tests.** `tests/config/test_keys_in_use.py`.
