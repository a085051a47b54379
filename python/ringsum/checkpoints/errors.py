"""What saving and resuming can raise. In a job, every member raises the same in the same round."""

from ringsum.core.errors import Error


class Unavailable(Error):
    """The storage has failed for too long, or for too many workers. A restart may help."""


class Refused(Error):
    """Going on would do harm, and a restart would meet the same."""


class InUse(Refused):
    """Another run holds the folder, or has taken it over."""


class Changed(Refused):
    """The job is not the one that wrote the checkpoint, and the difference was not accepted."""


class Damaged(Refused):
    """A file that the log vouches for is missing, or has other bytes."""


class Thinned(Refused):
    """A live job has removed the checkpoint that was being read."""


class NotFinite(Refused):
    """The weights to be saved hold a NaN or an infinity."""


class Diverged(Refused):
    """No majority of the workers holds the same state."""


REFUSALS = {kind.__name__: kind for kind in (Refused, InUse, Changed, Damaged, NotFinite, Diverged)}
