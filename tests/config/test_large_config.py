"""A config that etcd would not take is refused, with the cause."""

from harness import Lab
from steps import edit, small_lab

NOTE = f"# {'x' * 97}\n"


def test_a_config_that_is_too_large_for_etcd_is_refused_by_a_dry_run_too(lab: Lab) -> None:
    small_lab(lab, hosts=1)
    edit(lab, r"\[replication\]\n", f'{NOTE * 14000}[replication]\nbandwidth_cap = "200 MB/s"\n')
    fitting = lab.config.read_text()
    lab.config.write_text(fitting + NOTE * 3000)
    for is_dry in True, False:
        refused = lab.tidemark("reload", site="east", dry_run=is_dry, check=False)
        assert refused.returncode == 1 and "too large for etcd" in refused.stderr
    lab.config.write_text(fitting)
    lab.tidemark("reload", site="east")
