"""Debian's Slurm in a room of machines: the controller on the head, and a daemon on each node."""

import os
import re
import subprocess

from support import until

# Some waits are shorter than Slurm's defaults. The nodes share the real machine's cgroups, and so
# leave them alone.
CONFIGURATION = """
ClusterName=ringsum
SlurmctldHost=head
SlurmUser=root
StateSaveLocation={etc}/slurmctld
SlurmdSpoolDir=/run
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
SlurmdTimeout=30
AuthInfo=cred_expire=30
MessageTimeout=20
NodeName={nodes} CPUs=1
PreemptType=preempt/partition_prio
PreemptMode=REQUEUE
PartitionName=all Nodes=ALL Default=YES
PartitionName=urgent Nodes=ALL PriorityTier=2
"""
MUNGE = "mkdir /run/munge; munged --force --key-file={etc}/munge.key --log-file=/run/munge/log "
MUNGE += "--seed-file=/run/munge/seed; "


class Slurm:
    def __init__(self, room):
        self._room, self._head, etc = room, room.head, room.etc
        (etc / "slurm.conf").write_text(CONFIGURATION.format(etc=etc, nodes=",".join(room.nodes)))
        (etc / "munge.key").touch(0o600)
        (etc / "munge.key").write_bytes(os.urandom(128))
        room.env["SLURM_CONF"] = str(etc / "slurm.conf")
        munge = MUNGE.format(etc=etc)
        daemons = [room.head.start(munge + "exec slurmctld -D", "slurmctld")]
        for name in room.nodes:
            daemons.append(room.switch_on(name).start(munge + "exec slurmd -D", "slurmd"))

        def is_up():
            assert all(daemon.poll() is None for daemon in daemons), "Slurm did not start"
            idle = room.head.run("sinfo -h -p all --responding -t idle -N -o %N", check=False)
            return idle.split() == room.nodes

        until(is_up)

    def reboot(self, name):
        """It loses power, and is back before Slurm has marked it down."""
        room = self._room
        # With this setting, which clouds use, Slurm does not take the node out of its jobs.
        with (room.etc / "slurm.conf").open("a") as configuration:
            configuration.write("ReturnToService=2\n")
        room.head.run("scontrol reconfigure")
        room.machines[name].die()
        with room.network.hosts[name].namespace.entered():
            subprocess.run(["ss", "--kill", "state", "all"], capture_output=True, check=True)
        room.network.heal()
        room.switch_on(name).start(MUNGE.format(etc=room.etc) + "exec slurmd -D -b", "slurmd")

    def job(self, number):
        return dict(re.findall(r"(\w+)=(\S*)", self._head.run(f"scontrol show job {number}")))
