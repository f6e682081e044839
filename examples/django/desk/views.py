"""The board, and the forms on it."""

import functools

from django import forms
from django.conf import settings
from django.contrib import messages
from django.contrib.auth.decorators import login_required
from django.db.models import Prefetch
from django.http import Http404
from django.shortcuts import redirect, render
from django.views.decorators.http import require_POST

from . import slots
from .models import Berth, Booking, Customer, Voyage


class SlotForm(forms.Form):
    container = forms.CharField(max_length=11)


class CustomerForm(forms.Form):
    name = forms.CharField(max_length=80)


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
def change_slot(request, voyage_id, change, outcome, back="board"):
    form = SlotForm(request.POST)
    if not form.is_valid():
        messages.error(request, "Give a container number of up to 11 characters.")
        return redirect(back)
    container = form.cleaned_data["container"].upper()
    try:
        change(voyage_id, container)
        messages.success(request, f"{container} is {outcome}.")
    except slots.Refused as refusal:
        messages.error(request, str(refusal))
    except Voyage.DoesNotExist:
        raise Http404("This port has no such voyage.")
    return redirect(back)


@require_POST
def set_berth(request, is_open):
    slots.set_berth(is_open)
    messages.success(request, f"The berth is {'open' if is_open else 'closed'}.")
    return redirect("board")


@login_required
def office(request):
    page = {"port": settings.PORT, "customers": Customer.objects.all(), "voyages": Voyage.objects.exclude(port=settings.PORT)}
    return render(request, "desk/office.html", page)


@login_required
@require_POST
def add_customer(request):
    form = CustomerForm(request.POST)
    if form.is_valid():
        customer, _ = Customer.objects.get_or_create(**form.cleaned_data)
        messages.success(request, f"{customer.name} is a customer.")
    else:
        messages.error(request, "Give a name of up to 80 characters.")
    return redirect("office")


@login_required
def book_for(request, port, voyage_id):
    return change_slot(request, voyage_id, functools.partial(slots.book, port=port), "booked", back="office")
