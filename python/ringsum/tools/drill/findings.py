"""All that a drill can find: what would go wrong, and what to change."""

from typing import NamedTuple

_SAVE = "Call model.save() on every worker, at steps that depend on model.step."
_SIGNAL = (
    "The signal reaches workers at different steps. Have the handler only set a flag, all_reduce "
    "that with MAX after optimizer.step(), and then save and leave together."
)
_WORDS = {
    "lost in restart": (
        "A restarted worker has lost {}{}.",
        "Derive it from model.step. Or keep it in an object with state_dict() and "
        "load_state_dict(), update that on every worker, and give it to model.track().",
    ),
    "lost in replay": (
        "A worker that was late or frozen differs from the others in {}{}.",
        "It replays the steps that it missed. Update this in those too, and not from its own loss.",
    ),
    "lost with leader": (
        "A new leader lacks {}{}.",
        "Update it on every worker, track it, and write files with model.save().",
    ),
    "lost in resume": (
        "A resumed job has lost {}{}.",
        "Save it in the checkpoint and load it, or derive it from model.step.",
    ),
    "refused": (
        "The script was not allowed to change {}, and went on.",
        "A drill changes nothing outside its folders. To have that write tried, make its path "
        "relative.",
    ),
    "only printed": (
        "A new process starts {} afresh.",
        "That seems only to be printed, and is then harmless.",
    ),
    "cannot return": (
        "{}.",
        "A restarted worker runs the set-up alone, among the job's files, and joins the loop in "
        'the middle. Use init_process_group("ringsum"), count by model.step or loader.epochs(), '
        "and put what must happen only once under `if not ringsum.torch.joined_late():`.",
    ),
    "job fails": (
        "{}.",
        "One worker's trouble must not end the job. Use model.is_leader and src=model.leader in "
        "place of rank 0, and let no call or file depend on one rank's being there.",
    ),
    "preemption fails": ("{}.", _SIGNAL),
    "resume fails": ("{}.", "The set-up must cope with the files that an unfinished run leaves."),
    "wrong length": (
        "When {}, the job makes {} steps in all, and not {}.",
        "End the loop by model.step or loader.epochs(), and not by a process's own count or clock.",
    ),
    "untried": ("The steps ran out before all of this was tried: {}.", "Give the script more."),
    "same data": (
        "{} trains on the job's first batches again, in `{}`.",
        "Use ringsum.torch.Loader and save its state, or choose each batch by model.step.",
    ),
    "divided": (
        "{} divides a sum by the world size. With a worker gone, the result is too small.",
        "Use ReduceOp.AVG, or sum a count beside it.",
    ),
    "unfinished": (
        "If rank 0 is lost for good, the job trains to its end and then exits with 70.",
        "To survive that, save the result with model.save(state, path, is_result=True).",
    ),
    "many writers": ("Several workers write {} at once ({}), which can corrupt it.", _SAVE),
    "not written": ("{}, nobody writes {} ({}).", _SAVE),
    "destroyed": (
        "{} {} {} ({}), and what that held is lost.",
        "Append to logs, name files by model.step, and clear or create only when the job is new.",
    ),
    "split": (
        "After a restart the job's files are split between {} ({}).",
        "Give the folder as an argument, or broadcast its name in the set-up.",
    ),
    "in place": (
        "{} is written in place ({}), so a kill in the middle leaves the resume a broken file.",
        "Save it with model.save(), on every worker.",
    ),
    "not the latest": (
        "A resumed job reads {}, although {} is newer.",
        "Pick the latest checkpoint by its number, and not by its name as text.",
    ),
    "no checkpoint": (
        "No checkpoint is saved during these {} steps, so no resume was tried.",
        "Without one, a preemption loses the whole run.",
    ),
    "trains on": ("The script trains on after SIGTERM, so no resume was tried.", _SIGNAL),
    "not saved": ("The script handles SIGTERM, but after one at step {} resumes from {}.", _SIGNAL),
    "no steps": (
        "A resumed job takes itself for finished, and makes no step.",
        "Mark the job as finished only when its loop has run to the end.",
    ),
    "starts over": (
        "After a preemption at step {} the job starts over, although it has saved files.",
        "Load the latest checkpoint. If that takes arguments, give them to the drill in --resume.",
    ),
    "wrong weights": (
        "A resumed job goes on at step {}, with weights that it never had.",
        "Save the weights that are being trained, and load all of them.",
    ),
    "wrong step": (
        "A resumed job has the weights of step {}, and counts from step {}.",
        "Save and load model.ringsum_state in one file with the weights, or set model.step.",
    ),
    "wrong optimizer": (
        "A resumed job has the weights of step {}, and not the optimizer's state of that step.",
        "Save and load optimizer.state_dict() in one file with the weights.",
    ),
    "wrong rate": (
        "A resumed job has a learning rate of {1:.6g}, where it should be {0:.6g}.",
        "Save and load the scheduler, or compute the rate from model.step.",
    ),
}


class Finding(NamedTuple):
    what: str
    advice: str
    is_problem: bool
    """Or else a note, of something that may be harmless."""


def finding(kind: str, *details: object, is_problem: bool = True) -> Finding:
    what, advice = _WORDS[kind]
    return Finding(what.format(*details), advice, is_problem)
