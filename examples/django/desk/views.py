"""The board, and the forms on it."""

from django import forms
from django.conf import settings
from django.contrib import messages
from django.db.models import Prefetch
from django.http import Http404
from django.shortcuts import redirect, render
from django.views.decorators.http import require_POST

from . import slots
from .models import Berth, Booking, Voyage


class SlotForm(forms.Form):
    container = forms.CharField(max_length=11)


def board(request):
    # One query for each port. A query that also read a cut-off port's rows would show every port as of the cut.
    bookings = Prefetch("bookings", Booking.objects.filter(port=settings.PORT))
    page = {
        "port": settings.PORT,
        "berth": Berth.objects.filter(port=settings.PORT).first(),
        "voyages": Voyage.objects.filter(port=settings.PORT).prefetch_related(bookings),
        "others": {
            port: Voyage.objects.filter(port=port)
            for port in Berth.objects.exclude(port=settings.PORT).order_by("port").values_list("port", flat=True)
        },
    }
    return render(request, "desk/board.html", page)


@require_POST
def change_slot(request, voyage_id, change, outcome):
    form = SlotForm(request.POST)
    if not form.is_valid():
        messages.error(request, "Give a container number of up to 11 characters.")
        return redirect("board")
    container = form.cleaned_data["container"].upper()
    try:
        change(voyage_id, container)
        messages.success(request, f"{container} is {outcome}.")
    except slots.Refused as refusal:
        messages.error(request, str(refusal))
    except Voyage.DoesNotExist:
        raise Http404("This port has no such voyage.")
    return redirect("board")


@require_POST
def set_berth(request, is_open):
    slots.set_berth(is_open)
    messages.success(request, f"The berth is {'open' if is_open else 'closed'}.")
    return redirect("board")
