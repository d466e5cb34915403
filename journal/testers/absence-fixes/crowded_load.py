"""../record/load.py, with the same arguments, in a pool whose roster is so crowded that succeeded runs lapse at once.

The fault `+clone` unplugs a node, starts another at its address, and brings the first back after it has lapsed.
Check the record with ../record/check.py. That takes the first for dead, so after `+clone` only its findings of ended versions count.
It exits 0 unless it fails, and `overlap=0` is its control.
"""

from common import *

import load  # From ../record, which `common` has put on the path.


class CrowdedLab(Lab):
    def __init__(self, folder, **options):
        record_lab.Lab.__init__(self, folder, **options)
        self.aside = {}

    def up(self):
        super().up()
        self.crowd(rangewell.connect(self.address, timeout=30))
        time.sleep(15)


class Faults(load.Faults):
    def do(self, kind):
        if kind != "clone":
            return super().do(kind)
        self.kind = kind
        with self.take(self.lab.nodes[2:]) as (name,):  # The others' hosts have clients.
            self.lab.note("stop", name=name, began=now(), by=9, died=False, code=-9)
            self.lab.replace(name)
            time.sleep(self.rng.uniform(20, 35))
            self.lab.bring_back(name)
            self.lab.note("start", name=name, memory=self.lab.memory, listen=self.lab.listen(name))
            time.sleep(8)


load.Lab, load.Faults = CrowdedLab, Faults
load.main()
