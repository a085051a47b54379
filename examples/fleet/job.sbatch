#!/bin/bash
#SBATCH --nodes=3-4 --ntasks-per-node=1 --exclusive
#SBATCH --no-kill --requeue --open-mode=append
# Five minutes before the time limit, the job saves and stops with code 75.
#SBATCH --signal=TERM@300
set -a; source fleet.env; set +a
export RINGSUM_LAUNCH=$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}

srun --no-kill --kill-on-bad-exit=0 --wait=0 ringsum run --hosts 3 -- python train.py && exit
# srun fails for any host that was lost on the way, so ask how the job itself has ended.
ringsum hosts --result
code=$?
# The id of an array's last task also names the whole array.
task=${SLURM_ARRAY_JOB_ID:+${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID}
[ $code = 75 ] && scontrol requeue "${task:-$SLURM_JOB_ID}"
exit $code
