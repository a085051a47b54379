"""The lab's recorded worker, on the emulated device. Every third one keeps to the CPU."""

from functools import cached_property

from ringsum import _core
from ringsum.lab.faults import workload


class OnDevice(workload.Trainer):
    @cached_property
    def gpus(self):
        kind = int(self.name[1:]) % 3
        return kind < 2 and _core.Gpus(self.ring._core, _core.Device(None), [], kind == 0)

    def call(self, tensors, abstains):
        if abstains or not self.gpus:
            return super().call(tensors, abstains)
        pending = self.ring.begin()
        for name, values in tensors.items():
            if name not in self.samples or values.shape != self.shapes[name]:
                pending.add(name, values)
            else:
                shard = values.ctypes.data, values.size
                pending.add_sound({name: self.gpus.tensor(values.dtype, [shard], values)}, 1.0)
            self.wait_while_ordered(workload.Order.STALL_PART_WAY)
        step = pending.finish()
        self.note("on device", **self.gpus.counts()[0])
        return step


if __name__ == "__main__":
    workload.main(OnDevice)
